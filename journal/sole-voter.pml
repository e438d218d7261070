/* A founder that may grow, reboot and be restored; see old-sole-voter-rolls-back-cluster.md.
 * Its seeds are itself, or itself and the node that joins. It loses no seed after it has grown.
 *
 * check: pass
 * check: fail -DADMITS_ALWAYS
 * check: fail -DNO_MARKER
 * check: fail -DNO_WAIT
 */
bool hasSecondSeed;               /* The command line, which no copy has. */
bool hasMarker;                   /* Written before the first map, so every copy has it. */
bool isSole = true;               /* The configuration on the disk. */
bool hasCopy, isCopySole;
bool isIntact = true, isServing = true;
bool hasGrown;                    /* What the other node knows. */

#ifdef NO_MARKER
#define IS_STANDALONE (!hasSecondSeed)
#else
#define IS_STANDALONE (!hasSecondSeed && !hasMarker)
#endif
#ifdef ADMITS_ALWAYS
#define ADMITS true
#else
#define ADMITS (hasSecondSeed || hasMarker)
#endif
#ifdef NO_WAIT
#define LEADS_ALONE true
#else
#define LEADS_ALONE (isIntact || IS_STANDALONE)
#endif

active proctype Founder() {
  if :: hasMarker = true :: hasSecondSeed = true :: skip fi;
  do
  :: hasCopy = true; isCopySole = isSole
  :: isServing && isSole && ADMITS -> isSole = false; hasGrown = true
  :: isServing = false                                         /* A restart. */
  :: isServing = false; hasSecondSeed = true
  :: isServing = false; isIntact = false                       /* A reboot. */
  :: hasCopy -> isServing = false; isIntact = false; isSole = isCopySole
  :: !isServing && isSole && LEADS_ALONE -> isServing = true; isIntact = true
  :: !isServing && isSole ->                                   /* The other node answers. */
    if :: hasGrown -> break :: else -> isServing = true; isIntact = true fi
  :: assert(!(isServing && isSole && hasGrown))
  od
}

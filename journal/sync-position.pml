/* Three voters whose disks can be restored; see live-majority-waits.md.
 * An election, its commit and the recovery of its participants are one atomic round.
 * spin -a [-DFLOOR] [-DTRUST [-DRUN_IDS]] [-DCOPY] [-DUNBOUNDED] [-DNO_REBOOT] sync-position.pml
 * -DWITNESS adds a node outside the group; see cell-forgets-witnessed-commit.md.
 * cc -O2 -DSAFETY -o pan pan.c && ./pan -m1000000 -E
 *
 * check: pass -DFLOOR -DTRUST -DWITNESS
 * check: pass -DFLOOR -DTRUST -DWITNESS -DUNBOUNDED
 * check: fail -DFLOOR -DTRUST -DUNBOUNDED
 */
#define MAX_VERSION 4
#define MAX_RUN 3
mtype = { DOWN, RECOVERING, CLAIMING, RECOVERED };
mtype state[3] = RECOVERED;
byte latest;                    /* The version of the last acknowledged write. */
byte version[3], logRun[3];     /* Each disk: its version, and node 0's run in its log. */
byte runAt[MAX_VERSION + 1];    /* logRun of each version, for restores. */
bool isLost[3];                 /* For the fault bound only. */
/* The tmpfs of each machine. Machine 3 can run a copy of node 0. */
bool hasFile[4];
byte fileVersion[4], fileRun[4];
byte machine0, run0, runCount;  /* Node 0's machine, and the run that it is or continues. */
hidden byte i, best, bestRun, count, recoveredCount, maxFloor;

#define MACHINE(n) (n == 0 -> machine0 : n)
#define IS_IN(n) (members & (1 << n))
#define IS_RECOVERED(n) (IS_IN(n) && state[n] == RECOVERED -> 1 : 0)
#ifdef UNBOUNDED
#define MAY_LOSE(n) true
#else
#define MAY_LOSE(n) (!isLost[(n + 1) % 3] && !isLost[(n + 2) % 3])
#endif
#ifdef RUN_IDS
#define IS_CLAIM_VALID(n) (n != 0 || bestRun == run0)
#else
#define IS_CLAIM_VALID(n) true
#endif
#define COUNTS_FULLY(n) (state[n] == RECOVERED || (state[n] == CLAIMING && IS_CLAIM_VALID(n)))

inline runRound(members) {
  best = 0; bestRun = 0; count = 0; recoveredCount = 0; maxFloor = 0;
  for (i : 0 .. 2) {
    if
    :: IS_IN(i) && version[i] >= best -> best = version[i]; bestRun = logRun[i]
    :: else
    fi
  }
  for (i : 0 .. 2) {
    if
    :: IS_IN(i) ->
      count++;
      recoveredCount = recoveredCount + COUNTS_FULLY(i);
#ifdef FLOOR
      maxFloor = (fileVersion[MACHINE(i)] > maxFloor -> fileVersion[MACHINE(i)] : maxFloor)
#endif
    :: else
    fi
  }
#ifdef WITNESS
  if
  :: IS_RECOVERED(0) + IS_RECOVERED(1) + IS_RECOVERED(2) < 2 -> maxFloor = latest
  :: else
  fi;
#ifndef UNBOUNDED
  /* Within the fault bound, the witness stops no quorum. */
  assert(!(recoveredCount >= 2 || count == 3) || best >= maxFloor);
#endif
#endif
  if
  :: (recoveredCount >= 2 || count == 3) && best >= maxFloor ->
    assert(best == latest);
    latest++;
    runAt[latest] = (IS_IN(0) -> run0 : bestRun);
    for (i : 0 .. 2) {
      if
      :: IS_IN(i) ->
        version[i] = latest; logRun[i] = runAt[latest]; state[i] = RECOVERED; isLost[i] = false;
        hasFile[MACHINE(i)] = true; fileVersion[MACHINE(i)] = latest;
        fileRun[MACHINE(i)] = (i == 0 -> run0 : 0)
      :: else
      fi
    }
  :: else
  fi
}

active [3] proctype node() {
  byte n = _pid, restored;
  do
  :: d_step { state[n] != DOWN -> state[n] = DOWN }
#ifndef NO_REBOOT
  :: d_step { state[n] == DOWN -> hasFile[MACHINE(n)] = false; fileVersion[MACHINE(n)] = 0 }
#endif
  :: atomic { state[n] == DOWN && MAY_LOSE(n) ->
       select (restored : 0 .. latest);
       version[n] = restored; logRun[n] = runAt[restored]; isLost[n] = true; restored = 0 }
#ifdef COPY
  :: d_step { n == 0 && state[0] == DOWN -> machine0 = 3 - machine0 }
#endif
  :: d_step { state[n] == DOWN && (n != 0 || runCount < MAX_RUN) ->
       if
#ifdef TRUST
       :: hasFile[MACHINE(n)] && version[n] >= fileVersion[MACHINE(n)] ->
         state[n] = CLAIMING; run0 = (n == 0 -> fileRun[machine0] : run0)
#endif
       :: else ->
         state[n] = RECOVERING;
         runCount = runCount + (n == 0); run0 = (n == 0 -> runCount : run0)
       fi }
  od
}

#define ARE_UP(a, b) (latest < MAX_VERSION && state[a] != DOWN && state[b] != DOWN)
active proctype rounds() {
  byte members;
  do
  :: d_step { ARE_UP(0, 1) -> members = 3; runRound(members); members = 0 }
  :: d_step { ARE_UP(0, 2) -> members = 5; runRound(members); members = 0 }
  :: d_step { ARE_UP(1, 2) -> members = 6; runRound(members); members = 0 }
  :: d_step { ARE_UP(0, 1) && state[2] != DOWN -> members = 7; runRound(members); members = 0 }
  od
}

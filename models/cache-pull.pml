/*
 * A scan on a cache reflects every acknowledged write, without any clock. docs/protocols/cache.md
 * describes the rule, and the comments below name the code of each step.
 *
 * Node 0 is a follower, node 1 a relay and node 2 a leaf, which pulls from both. Pulls and replies
 * are delayed without bound, or lost. Replies are cut short, buffers drop entries, and a cache is
 * dropped and copied again, from any earlier state. The model has no time, so it covers every pause.
 *
 * Checked:
 * - A cache applies committed entries only, without a gap.
 * - When a scan is confirmed, its cache has applied all that was committed before the scan arrived.
 * - No cache is found to have diverged, since no majority loses data.
 *
 * Simplifications: the follower's own confirmation is taken from quorum-read.pml, which also covers
 * elections, handoffs and scans that precede their confirmation. Each node has one waiting read.
 *
 * check: pass
 * check: fail -DMUTANT=EARLIER_PULL
 * check: fail -DMUTANT=EARLIER_RELAY_PULL
 * check: fail -DMUTANT=UNCONFIRMED_VOTER
 * check: fail -DMUTANT=UNCONFIRMED_RELAY
 * check: fail -DMUTANT=PARTIAL_REPLY
 * check: fail -DMUTANT=IGNORED_GAP
 */

#define MAX_INDEX 2
#define MAX_DROPS 2

#define NONE 0
#define EARLIER_PULL 1          /* A scan joins a pull that was sent before it arrived. */
#define EARLIER_RELAY_PULL 2    /* A relay lets a child's pull join its own earlier one. */
#define UNCONFIRMED_VOTER 3     /* A voter answers from what it has applied. */
#define UNCONFIRMED_RELAY 4     /* A relay does so. */
#define PARTIAL_REPLY 5         /* A reply that lacks the last entries confirms. */
#define IGNORED_GAP 6           /* A cache applies a reply although it lacks an earlier one. */
#ifndef MUTANT
#define MUTANT NONE
#endif

#define VOTER 0
#define RELAY 1
#define LEAF 2

/* The links, by child and source. */
#define RELAY_TO_VOTER 0
#define LEAF_TO_VOTER 1
#define LEAF_TO_RELAY 2
#define CHILD(link) ((link) == RELAY_TO_VOTER -> RELAY : LEAF)
#define SOURCE(link) ((link) == LEAF_TO_RELAY -> RELAY : VOTER)

#define IDLE 0
#define SENT 1
#define CONFIRMING 2
#define CONFIRMED 3
#define ANSWERED 4

typedef Pull {
  byte state;
  byte afterIndex;   /* In the reply, the index that precedes its first entry. */
  byte targetIndex;  /* That of the voter's confirmation. */
  byte lastIndex;
  bool isCurrent;
  bool confirmsRead  /* The child's waiting read had arrived when this pull was sent. */
}

Pull pulls[3];
byte commitIndex, appliedIndexes[3], baseIndexes[3], dropCount;

/* The leaf's waiting scan. The relay's waiting read is the leaf's pull. */
bool hasScan;
byte requiredIndex;

#define HAS_READ(node) ((node) == LEAF -> hasScan : pulls[LEAF_TO_RELAY].state == CONFIRMING)

inline clearPull(link) {
  pulls[link].state = IDLE; pulls[link].afterIndex = 0; pulls[link].targetIndex = 0;
  pulls[link].lastIndex = 0; pulls[link].isCurrent = false; pulls[link].confirmsRead = false
}

/* PullServer.handlePull. A read that arrives at the relay is not covered by its open pull. */
inline receivePull(link) {
  pulls[link].state =
      (MUTANT == (SOURCE(link) == VOTER -> UNCONFIRMED_VOTER : UNCONFIRMED_RELAY) -> CONFIRMED : CONFIRMING);
  if
  :: SOURCE(link) == VOTER -> pulls[link].targetIndex = commitIndex
  :: else ->
     pulls[RELAY_TO_VOTER].confirmsRead =
         MUTANT == EARLIER_RELAY_PULL && pulls[RELAY_TO_VOTER].state != IDLE
  fi
}

/* PullServer.createReply */
inline answerPull(link) {
  assert(pulls[link].afterIndex <= appliedIndexes[SOURCE(link)] ||
         MUTANT != NONE); /* A mutant must be found by a stale scan, or by a gap. */
  if
  :: pulls[link].afterIndex < baseIndexes[SOURCE(link)] -> clearPull(link)
  :: else ->
     if
     /* It omits an entry that it has sent in the reply to an overlapping pull. */
     :: pulls[link].afterIndex < appliedIndexes[SOURCE(link)] -> pulls[link].afterIndex++
     :: skip
     fi;
     pulls[link].lastIndex = appliedIndexes[SOURCE(link)];
     if
     :: pulls[link].lastIndex > pulls[link].afterIndex + 1 -> pulls[link].lastIndex--
     :: pulls[link].isCurrent = true
     fi;
     pulls[link].state = ANSWERED
  fi
}

/* CachePuller.applyReply */
inline applyReply(link) {
  assert(pulls[link].afterIndex <= appliedIndexes[CHILD(link)]);
  assert(pulls[link].lastIndex <= commitIndex);
  if
  :: pulls[link].lastIndex > appliedIndexes[CHILD(link)] ->
     appliedIndexes[CHILD(link)] = pulls[link].lastIndex
  :: else
  fi;
  if
  :: pulls[link].confirmsRead && HAS_READ(CHILD(link)) &&
       (pulls[link].isCurrent || MUTANT == PARTIAL_REPLY) ->
     if
     :: CHILD(link) == LEAF ->
        assert(appliedIndexes[LEAF] >= requiredIndex);
        hasScan = false;
        requiredIndex = 0
     :: else -> pulls[LEAF_TO_RELAY].state = CONFIRMED
     fi
  :: else
  fi;
  clearPull(link)
}

/* CellCache.close, and CacheManager.installCache with a snapshot of any age. */
inline copyAgain(node) {
  dropCount++;
  appliedIndexes[node] = 0;
  do
  :: appliedIndexes[node] < commitIndex -> appliedIndexes[node]++
  :: break
  od;
  baseIndexes[node] = appliedIndexes[node];
  if
  :: node == LEAF -> hasScan = false; requiredIndex = 0
  :: node == RELAY &&
       (pulls[LEAF_TO_RELAY].state == CONFIRMING || pulls[LEAF_TO_RELAY].state == CONFIRMED) ->
     clearPull(LEAF_TO_RELAY)
  :: else
  fi;
  if
  :: node == LEAF -> clearPull(LEAF_TO_VOTER); clearPull(LEAF_TO_RELAY)
  :: node == RELAY -> clearPull(RELAY_TO_VOTER)
  :: else
  fi
}

proctype runLink(byte link) {
  do
  /* CachePuller.sendPull */
  :: atomic {
       pulls[link].state == IDLE ->
       pulls[link].state = SENT;
       pulls[link].afterIndex = appliedIndexes[CHILD(link)];
       pulls[link].confirmsRead = HAS_READ(CHILD(link))
     }
  :: atomic { pulls[link].state == SENT -> receivePull(link) }
  :: atomic {
       SOURCE(link) == VOTER && pulls[link].state == CONFIRMING &&
           appliedIndexes[VOTER] >= pulls[link].targetIndex ->
       pulls[link].state = CONFIRMED;
       pulls[link].targetIndex = 0
     }
  :: atomic { pulls[link].state == CONFIRMED -> answerPull(link) }
  :: atomic {
       pulls[link].state == ANSWERED &&
           (pulls[link].afterIndex <= appliedIndexes[CHILD(link)] || MUTANT == IGNORED_GAP) ->
       applyReply(link)
     }
  :: atomic { pulls[link].state != IDLE -> clearPull(link) }
  od
}

init {
  atomic { run runLink(RELAY_TO_VOTER); run runLink(LEAF_TO_VOTER); run runLink(LEAF_TO_RELAY) }
  do
  :: atomic { commitIndex < MAX_INDEX -> commitIndex++ }
  :: atomic { appliedIndexes[VOTER] < commitIndex -> appliedIndexes[VOTER]++ }
  :: atomic { baseIndexes[VOTER] < appliedIndexes[VOTER] -> baseIndexes[VOTER]++ }
  :: atomic { baseIndexes[RELAY] < appliedIndexes[RELAY] -> baseIndexes[RELAY]++ }
  /* CachePuller.addRead */
  :: atomic {
       !hasScan ->
       hasScan = true;
       requiredIndex = commitIndex;
       pulls[LEAF_TO_VOTER].confirmsRead = MUTANT == EARLIER_PULL && pulls[LEAF_TO_VOTER].state != IDLE;
       pulls[LEAF_TO_RELAY].confirmsRead = false
     }
  :: atomic { dropCount < MAX_DROPS -> copyAgain(RELAY) }
  :: atomic { dropCount < MAX_DROPS -> copyAgain(LEAF) }
  od
}

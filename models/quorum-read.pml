/*
 * A scan of one cell reflects every acknowledged write, without any clock. docs/protocols/query.md
 * describes the rule, and the comments below name the code of each step.
 *
 * Node 0 reads, as a leader, follower or learner. The group has deposed leaders, partial appends,
 * truncation, late acknowledgments and answers, and promotions and demotions of one voter at a time.
 * A node restarts with its own disk, an old disk or an empty one, or on a machine whose copy has run
 * meanwhile. A voter that counts as erased keeps running. The cell hands its leaf to a recipient.
 * The model has no time, so it covers every pause and clock rate.
 *
 * Checked:
 * - The target index covers every entry that was committed before the query arrived.
 * - The reader applies only committed entries, also those that it learns of from a probe.
 * - Every view that the reader would accept either lacks the leaf, or has every write that the donor
 *   or the recipient acknowledged before the query arrived.
 * - An activated recipient has every write that the donor has acknowledged.
 *
 * Simplifications: an election and an append with its sync are atomic, and no term is used twice.
 * At most one voter has lost state or is erased at a time. The recipient is one atomic register,
 * because its own reads follow this rule. Compaction and the fallback to ReadIndex are omitted.
 *
 * check: pass -DMAX_TERM=3
 * check: pass -DMAX_CHANGES=2 -DMAX_TERM=1 -DMAX_ENTRIES=3
 * check: pass -DMAX_CHANGES=2 -DVOTER_MASK=2
 * check: pass -DMAX_RESTARTS=2 -DDISKS=COPIED_DISK
 * check: pass -DMAX_RESTARTS=1 -DMAX_CHANGES=1
 * check: pass -DCAN_ERASE=1 -DVOTER_MASK=3 -DMAX_CHANGES=1 -DMAX_ENTRIES=3
 * check: pass -DCAN_ERASE=1
 * check: pass -DNODE_COUNT=4 -DVOTER_MASK=14
 * check: pass -DCAN_HAND_OFF=1 -DMAX_ENTRIES=3
 * check: fail -DMUTANT=MINORITY
 * check: fail -DMUTANT=EARLIER_ROUND
 * check: fail -DMUTANT=FOLLOWER_COMMIT
 * check: fail -DMUTANT=IGNORED_TERM
 * check: fail -DMUTANT=UNREADY_LEADER
 * check: fail -DMUTANT=IGNORED_VERSION -DMAX_CHANGES=2 -DMAX_TERM=1 -DMAX_ENTRIES=3
 * check: fail -DMUTANT=LEARNER_ANSWER -DNODE_COUNT=4 -DVOTER_MASK=14
 * check: fail -DMUTANT=RECOVERING_ANSWER -DMAX_RESTARTS=1
 * check: fail -DMUTANT=INTACT_ANSWER -DMAX_RESTARTS=2 -DDISKS=COPIED_DISK
 * check: fail -DMUTANT=ERASED_ANSWER -DCAN_ERASE=1
 * check: fail -DMUTANT=UNRECEIVED_COMMIT
 * check: fail -DMUTANT=FOREIGN_COMMIT -DNODE_COUNT=4 -DVOTER_MASK=14
 * check: fail -DMUTANT=UNAPPLIED_TARGET
 * check: fail -DMUTANT=IGNORED_WRITE
 * check: fail -DMUTANT=IGNORED_SEAL -DCAN_HAND_OFF=1 -DMAX_ENTRIES=3
 * check: fail -DMUTANT=EARLY_ACTIVATE -DCAN_HAND_OFF=1 -DMAX_ENTRIES=3
 * check: fail -DMUTANT=EARLY_DISCARD -DCAN_HAND_OFF=1 -DMAX_ENTRIES=3
 */

#ifndef NODE_COUNT /* At most 4. */
#define NODE_COUNT 3
#endif
#ifndef VOTER_MASK /* The initial voters. The other nodes are learners. */
#define VOTER_MASK 7
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_ENTRIES
#define MAX_ENTRIES 2
#endif
#ifndef MAX_CHANGES
#define MAX_CHANGES 0
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 0
#endif
#ifndef CAN_ERASE
#define CAN_ERASE 0
#endif
#ifndef CAN_HAND_OFF
#define CAN_HAND_OFF 0
#endif

#define INTACT_DISK 1
#define OLD_DISK 2    /* Includes a reboot with the current disk. */
#define EMPTY_DISK 4
#define COPIED_DISK 8 /* A copy starts, and later the original again, which claims to be intact. */
#ifndef DISKS /* The sum of the kinds of restart that can occur. */
#define DISKS 15
#endif

#define NONE 0
#define MINORITY 1              /* One answer suffices, as with a lease that has expired unnoticed. */
#define EARLIER_ROUND 2         /* The query joins a round that began before its arrival. */
#define FOLLOWER_COMMIT 3       /* A follower answers with its commit index. */
#define IGNORED_TERM 4          /* A leader's index is used despite a higher term. */
#define UNREADY_LEADER 5        /* A leader answers with its commit index before it has committed. */
#define IGNORED_VERSION 6       /* An answer with another configuration version counts. */
#define LEARNER_ANSWER 7        /* The answer of a learner or demoted voter counts. */
#define RECOVERING_ANSWER 8     /* A restarted voter answers before it has recovered. */
#define INTACT_ANSWER 9         /* It does so only if it claims an intact disk. */
#define ERASED_ANSWER 10        /* An erased voter counts without an answer, as in an election. */
#define UNRECEIVED_COMMIT 11    /* The reader commits entries that it did not get from that leader. */
#define FOREIGN_COMMIT 12       /* The reader takes the commit index of another term's leader. */
#define UNAPPLIED_TARGET 13     /* A view is checked before the reader has applied the target. */
#define IGNORED_WRITE 14        /* A view counts despite a later write in the ball. */
#define IGNORED_SEAL 15         /* Only writes outdate a view. */
#define EARLY_ACTIVATE 16       /* The recipient activates before Freeze is committed. */
#define EARLY_DISCARD 17        /* The recipient takes writes before Seal is committed. */
#ifndef MUTANT
#define MUTANT NONE
#endif

#define READER 0
#define SLOT_COUNT (MAX_ENTRIES + 1)
#define ENTRY_COUNT (MAX_TERM * SLOT_COUNT)
#define MASK(member) (1 << (member))
#define HAS(mask, member) ((mask) >> (member) & 1)
#define COUNT(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2) + HAS(mask, 3))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* How a participant counts in a quorum (RecoveryState). 0 stands for a node that takes no part. */
#define EMPTY 1
#define RECOVERING 2
#define INTACT 3
#define RECOVERED 4

/* The states of the leaf in the donor, and in the recipient. */
#define WRITABLE 0
#define FROZEN 1
#define SEALED 2
#define STAGED 0
#define ACTIVATED 1
#define RELEASED 2
#define WRITTEN 3

/* An entry has the state of the cell after it. Index 0 is the initial state, in term 1. */
typedef Entry {
  byte voters, configurationVersion;
  byte pointVersion; /* The number of writes that change the query's result. */
  byte leafState;
  byte recoveryMask; /* The nodes whose present run has a recovery point up to this entry. */
  byte fenceIndexes[NODE_COUNT];
  byte ackStates[NODE_COUNT] /* What the leader of the entry's term has received. */
}

typedef Disk {
  byte term, lastIndex, logTerms[SLOT_COUNT];
  byte intactLength /* One above the intact index in tmpfs, or 0. It is 0 once recovered. */
}

Entry entries[ENTRY_COUNT];
Disk disks[NODE_COUNT], originalDisk;
byte originalMask, commitIndexes[NODE_COUNT];
byte leaderMask, recoveringMask, emptyMask, erasedMask, highestTerm = 1, changeCount, restartCount;

/* The leaders whose election needed the erased voter. They accept no write. */
byte dependentMask;

/* The committed log and the nodes that have lost state, which no node can read. */
byte committedIndex, committedTerms[SLOT_COUNT], lostMask;

byte recipientState, recipientVersion;

/* The reader's fields of Follower, and the commit that a round has reported. */
byte receivedIndex, announcedTerm, announcedIndex;

/* The open ProbeRound, if roundVoters is not 0. */
byte roundVoters, roundVersion, answerMask, maxTerm, maxIndex, leaderTerm, leaderIndex;
byte requiredIndex, requiredVersion;

/* The operands of one step, which are 0 between steps. */
byte node, peer, value;
hidden byte i, j, previousIndex, targetIndex, checkedIndex, isOutdated, newerLogMask;
hidden byte states[NODE_COUNT], participants, nonemptyMask, intactMask, recoveredMask, hasQuorum;

#define TERM(member) disks[member].term
#define LAST_INDEX(member) disks[member].lastIndex
#define TERM_AT(member, index) disks[member].logTerms[index]
#define LAST_TERM(member) TERM_AT(member, LAST_INDEX(member))
#define ENTRY(member, index) entries[(TERM_AT(member, index) - 1) * SLOT_COUNT + (index)]
#define LAST(member) ENTRY(member, LAST_INDEX(member))
#define APPLIED(member) ENTRY(member, commitIndexes[member])
#define COMMITTED(index) entries[(committedTerms[index] - 1) * SLOT_COUNT + (index)]
#define IS_LEADER(member) HAS(leaderMask, member)
#define HAS_COMMITTED_AS_LEADER(member) \
  (IS_LEADER(member) && TERM_AT(member, commitIndexes[member]) == TERM(member))
#define IS_CONFIGURATION_COMMITTED(member) \
  (APPLIED(member).configurationVersion == LAST(member).configurationVersion)
#define CAN_APPEND (IS_LEADER(node) && LAST_INDEX(node) < MAX_ENTRIES)
#define CAN_PROPOSE (CAN_APPEND && !HAS(dependentMask, node))

/* The state of member, as judged by the fences in the log of node. */
#define STATE(member) \
  (!HAS(recoveringMask, member) -> RECOVERED : \
  (HAS(emptyMask, member) -> EMPTY : \
  (disks[member].intactLength > LAST(node).fenceIndexes[member] -> INTACT : RECOVERING)))

#define IS_MAJORITY(members, voters) (2 * COUNT((members) & (voters)) > COUNT(voters))
#define IS_QUORUM(voters) \
  (IS_MAJORITY(participants, voters) && \
      (2 * COUNT(recoveredMask & (voters)) >= COUNT(voters) || \
          IS_MAJORITY(intactMask, voters) || (nonemptyMask & (voters)) == (voters)))

inline selectValue(variable, limit) {
  do
  :: variable < limit -> variable++
  :: break
  od;
  skip
}

/* ---- Raft ---- */

/* Quorum.isReached, for the log of node and the array states. */
inline checkQuorum(countedErasedMask) {
  participants = countedErasedMask;
  nonemptyMask = 0;
  intactMask = 0;
  recoveredMask = 0;
  for (i : 0 .. NODE_COUNT - 1) {
    participants = participants | (states[i] >= EMPTY) << i;
    nonemptyMask = nonemptyMask | (states[i] >= RECOVERING) << i;
    intactMask = intactMask | (states[i] >= INTACT) << i;
    recoveredMask = recoveredMask | (states[i] == RECOVERED) << i
  }
  previousIndex = LAST_INDEX(node);
  do
  :: previousIndex > commitIndexes[node] &&
       ENTRY(node, previousIndex).configurationVersion == LAST(node).configurationVersion ->
     previousIndex--
  :: else -> break
  od;
  i = LAST(node).voters;
  j = ENTRY(node, previousIndex).voters;
  hasQuorum = IS_QUORUM(i) && IS_QUORUM(j)
}

inline clearAcks(leader, maxClearedIndex) {
  for (i : 1 .. maxClearedIndex) {
    for (j : 0 .. NODE_COUNT - 1) { entries[(TERM(leader) - 1) * SLOT_COUNT + i].ackStates[j] = 0 }
  }
}

inline becomeFollower(member, newTerm) {
  if
  :: IS_LEADER(member) -> clearAcks(member, MAX_ENTRIES)
  :: else
  fi;
  leaderMask = leaderMask & ~MASK(member);
  dependentMask = dependentMask & ~MASK(member);
  receivedIndex = (member == READER && newTerm != TERM(member) -> 0 : receivedIndex);
  TERM(member) = newTerm
}

inline clearRecoveryPoints(member) {
  for (i : 0 .. ENTRY_COUNT - 1) { entries[i].recoveryMask = entries[i].recoveryMask & ~MASK(member) }
}

inline advanceCommitIndex(member, index) {
  commitIndexes[member] = MAX(commitIndexes[member], index);
  if
  :: HAS(APPLIED(member).recoveryMask, member) ->
     recoveringMask = recoveringMask & ~MASK(member);
     emptyMask = emptyMask & ~MASK(member);
     lostMask = lostMask & ~MASK(member);
     disks[member].intactLength = 0;
     clearRecoveryPoints(member)
  :: else
  fi
}

/* The entry is a recovery point for the recovering nodes of knownMask, and fences the unproven ones. */
#define PREVIOUS ENTRY(node, LAST_INDEX(node) - 1)
inline appendEntry(knownMask) {
  LAST_INDEX(node)++;
  LAST_TERM(node) = TERM(node);
  LAST(node).voters = PREVIOUS.voters;
  LAST(node).configurationVersion = PREVIOUS.configurationVersion;
  LAST(node).pointVersion = PREVIOUS.pointVersion;
  LAST(node).leafState = PREVIOUS.leafState;
  LAST(node).recoveryMask = PREVIOUS.recoveryMask | recoveringMask & (knownMask);
  for (i : 0 .. NODE_COUNT - 1) {
    LAST(node).fenceIndexes[i] = PREVIOUS.fenceIndexes[i];
    if
    :: HAS(knownMask, i) && STATE(i) < INTACT -> LAST(node).fenceIndexes[i] = LAST_INDEX(node)
    :: else
    fi
  }
}

/* The nodes of the mask value vote for node. */
inline runElection() {
  newerLogMask = 0;
  for (i : 0 .. NODE_COUNT - 1) {
    states[i] = (HAS(value, i) -> STATE(i) : 0);
    newerLogMask = newerLogMask | (LAST_TERM(i) > LAST_TERM(node) ||
        LAST_TERM(i) == LAST_TERM(node) && LAST_INDEX(i) > LAST_INDEX(node)) << i
  }
  checkQuorum(erasedMask);
  if
  :: hasQuorum && HAS(value, node) && (value & newerLogMask) == 0 ->
     highestTerm++;
     for (peer : 0 .. NODE_COUNT - 1) {
       if
       :: HAS(value, peer) -> becomeFollower(peer, highestTerm)
       :: else
       fi
     }
     checkQuorum(0);
     dependentMask = dependentMask | !hasQuorum << node;
     leaderMask = leaderMask | MASK(node);
     appendEntry(value)
  :: else
  fi
}

/* peer receives the entries of node up to the index value. */
inline replicateEntries() {
  if
  :: TERM(peer) > TERM(node) -> becomeFollower(node, TERM(peer))
  :: else ->
     becomeFollower(peer, TERM(node));
     if
     :: TERM_AT(peer, value) != TERM_AT(node, value) ->
        for (i : 1 .. MAX_ENTRIES) { TERM_AT(peer, i) = (i <= value -> TERM_AT(node, i) : 0) }
        LAST_INDEX(peer) = value
     :: else
     fi;
     receivedIndex = (peer == READER -> MAX(receivedIndex, value) : receivedIndex);
     targetIndex = MIN(commitIndexes[node], value);
     advanceCommitIndex(peer, targetIndex);
     /* A recovering voter counts only from its recovery point on. */
     for (i : commitIndexes[node] + 1 .. value) {
       if
       :: TERM_AT(node, i) == TERM(node) &&
            (!HAS(recoveringMask, peer) || HAS(ENTRY(node, i).recoveryMask, peer)) ->
          ENTRY(node, i).ackStates[peer] = MAX(ENTRY(node, i).ackStates[peer], STATE(peer))
       :: else
       fi
     }
  fi
}

/* The acknowledgments may be old: their senders can have changed terms or restarted since. */
inline commitEntries() {
  for (i : 0 .. NODE_COUNT - 1) {
    states[i] = (i == node -> STATE(i) : ENTRY(node, value).ackStates[i])
  }
  checkQuorum(HAS(dependentMask, node) * erasedMask);
  if
  :: hasQuorum && value > commitIndexes[node] && TERM_AT(node, value) == TERM(node) ->
     checkQuorum(0);
     dependentMask = dependentMask & ~(hasQuorum << node);
     advanceCommitIndex(node, value);
     clearAcks(node, value);
     for (i : committedIndex + 1 .. value) { committedTerms[i] = TERM_AT(node, i) }
     committedIndex = MAX(committedIndex, value)
  :: else
  fi
}

/* Promotes or demotes peer. A sole voter cannot tolerate a loss of state. */
inline changeConfiguration() {
  if
  :: peer != node && COUNT(LAST(node).voters ^ MASK(peer)) > (MAX_RESTARTS > 0 || CAN_ERASE) ->
     changeCount++;
     appendEntry(0);
     LAST(node).voters = LAST(node).voters ^ MASK(peer);
     LAST(node).configurationVersion++
  :: else
  fi
}

/* ---- Reads ---- */

#define ACKNOWLEDGED_VERSION MAX(COMMITTED(committedIndex).pointVersion, recipientVersion)

/* RaftNode.getProbeState */
#define HAS_PROBE_STATE(member) \
  (!HAS(recoveringMask, member) || MUTANT == RECOVERING_ANSWER || \
      MUTANT == INTACT_ANSWER && disks[member].intactLength > 0)

#define COUNTS_IN_ROUND(member) \
  ((HAS(roundVoters, member) || MUTANT == LEARNER_ANSWER) && \
      (LAST(member).configurationVersion == roundVersion || MUTANT == IGNORED_VERSION))

/* A query that has arrived earlier requires no more, so the round confirms it too. */
inline admitQuery() {
  requiredIndex = committedIndex;
  requiredVersion = ACKNOWLEDGED_VERSION
}

inline closeRound() {
  roundVoters = 0; roundVersion = 0; answerMask = 0; requiredIndex = 0; requiredVersion = 0;
  maxTerm = 0; maxIndex = 0; leaderTerm = 0; leaderIndex = 0
}

/* ChangeChain.isResultOutdated, for every view that the reader can have scanned during the round. */
inline checkViews() {
  checkedIndex = (MUTANT == UNAPPLIED_TARGET -> MIN(commitIndexes[READER], targetIndex) : targetIndex);
  for (i : 0 .. committedIndex) {
    isOutdated = false;
    for (j : i + 1 .. checkedIndex) {
      isOutdated = isOutdated ||
          COMMITTED(j).pointVersion != COMMITTED(j - 1).pointVersion && MUTANT != IGNORED_WRITE ||
          COMMITTED(j).leafState != COMMITTED(j - 1).leafState && MUTANT != IGNORED_SEAL
    }
    assert(isOutdated || COMMITTED(i).leafState == SEALED ||
           COMMITTED(i).pointVersion >= requiredVersion)
  }
}

/* ScanConfirmer.Round.onMajority. Its last case falls back to ReadIndex. */
inline finishRound() {
  leaderTerm = (leaderTerm == maxTerm || MUTANT == IGNORED_TERM -> leaderTerm : 0);
  targetIndex = (leaderTerm != 0 -> leaderIndex : maxIndex);
  assert(targetIndex >= requiredIndex);
  if
  :: commitIndexes[READER] >= targetIndex -> checkViews()
  :: commitIndexes[READER] < targetIndex && leaderTerm != 0 ->
     assert(targetIndex <= committedIndex);
     announcedTerm = leaderTerm;
     announcedIndex = targetIndex;
     checkViews()
  :: else
  fi;
  closeRound()
}

/* ProbeRound.addAnswer, for the answer of node. */
inline addAnswer() {
  answerMask = answerMask | MASK(node);
  maxTerm = MAX(maxTerm, TERM(node));
  if
  :: HAS_COMMITTED_AS_LEADER(node) || MUTANT == UNREADY_LEADER && IS_LEADER(node) ->
     maxIndex = MAX(maxIndex, commitIndexes[node]);
     leaderIndex = (TERM(node) > leaderTerm -> commitIndexes[node] : leaderIndex);
     leaderTerm = MAX(leaderTerm, TERM(node))
  :: else ->
     maxIndex = MAX(maxIndex, (MUTANT == FOLLOWER_COMMIT -> commitIndexes[node] : LAST_INDEX(node)))
  fi;
  i = answerMask | (MUTANT == ERASED_ANSWER -> erasedMask : 0);
  if
  :: 2 * COUNT(i) > COUNT(roundVoters) || MUTANT == MINORITY -> finishRound()
  :: else
  fi
}

/* ProbeState.startRound */
inline startRound() {
  admitQuery();
  roundVoters = LAST(READER).voters;
  roundVersion = LAST(READER).configurationVersion;
  if
  :: COUNTS_IN_ROUND(READER) -> addAnswer()
  :: else
  fi
}

/* RaftNode.learnCommit. It can be repeated, because Follower keeps the index for later entries. */
inline learnCommit() {
  targetIndex = (MUTANT == UNRECEIVED_COMMIT -> LAST_INDEX(READER) : receivedIndex);
  targetIndex = MIN(announcedIndex, targetIndex);
  advanceCommitIndex(READER, targetIndex)
}

/* ---- Restarts ---- */

#define CAN_RESTART(kind) (restartCount < MAX_RESTARTS && (DISKS & (kind)) != 0)
#define CAN_LOSE_STATE (((lostMask | erasedMask) & ~MASK(node)) == 0)

inline restartProcess() {
  restartCount++;
  becomeFollower(node, TERM(node));
  disks[node].intactLength =
      (HAS(recoveringMask, node) -> disks[node].intactLength : commitIndexes[node] + 1);
  recoveringMask = recoveringMask | MASK(node);
  commitIndexes[node] = 0;
  clearRecoveryPoints(node);
  if
  :: node == READER -> closeRound(); receivedIndex = 0; announcedTerm = 0; announcedIndex = 0
  :: else
  fi
}

/* The disk has the first value entries, and the term of the last one. */
inline restartFromOldDisk() {
  restartProcess();
  disks[node].intactLength = 0;
  for (i : value + 1 .. MAX_ENTRIES) { TERM_AT(node, i) = 0 }
  LAST_INDEX(node) = value;
  TERM(node) = LAST_TERM(node);
  lostMask = MASK(node)
}

inline copyDisk(source, target) {
  target.term = source.term;
  target.lastIndex = source.lastIndex;
  target.intactLength = source.intactLength;
  for (i : 0 .. MAX_ENTRIES) { target.logTerms[i] = source.logTerms[i] }
}

/* ---- Steps ---- */

inline checkInvariants() {
  for (i : 0 .. NODE_COUNT - 1) {
    assert(TERM_AT(i, commitIndexes[i]) == committedTerms[commitIndexes[i]])
  }
  assert(recipientState == STAGED || recipientVersion >= COMMITTED(committedIndex).pointVersion)
}

/* An entry of a leader that has committed in its term decides each step of the handoff. */
#define KNOWS_LEAF_STATE(state, earlyMutant) \
  (HAS_COMMITTED_AS_LEADER(node) && \
      (MUTANT == earlyMutant -> LAST(node).leafState : APPLIED(node).leafState) >= state)

inline runStep() {
  if
  :: highestTerm < MAX_TERM && LAST_INDEX(node) < MAX_ENTRIES && !HAS(emptyMask, node) ->
     selectValue(value, MASK(NODE_COUNT) - 1);
     d_step { runElection(); skip }
  :: IS_LEADER(node) ->
     selectValue(peer, NODE_COUNT - 1);
     selectValue(value, LAST_INDEX(node));
     if
     :: peer != node -> d_step { replicateEntries(); skip }
     :: else -> d_step { commitEntries(); skip }
     fi
  /* The leader has heard of no restart, or of all. */
  :: CAN_PROPOSE && LAST(node).leafState == WRITABLE ->
     selectValue(value, (recoveringMask != 0));
     d_step { appendEntry(value * recoveringMask); LAST(node).pointVersion++ }
  :: CAN_APPEND && HAS_COMMITTED_AS_LEADER(node) && IS_CONFIGURATION_COMMITTED(node) &&
       changeCount < MAX_CHANGES ->
     selectValue(peer, NODE_COUNT - 1);
     d_step { changeConfiguration(); skip }

  :: d_step {
       node == READER && roundVoters == 0 && HAS_PROBE_STATE(READER) &&
           IS_CONFIGURATION_COMMITTED(READER) ->
       startRound();
       skip
     }
  :: d_step { MUTANT == EARLIER_ROUND && roundVoters != 0 -> admitQuery() }
  :: d_step {
       node != READER && roundVoters != 0 && !HAS(answerMask, node) && HAS_PROBE_STATE(node) &&
           COUNTS_IN_ROUND(node) ->
       addAnswer();
       skip
     }
  :: d_step { node == READER && roundVoters != 0 -> closeRound() }
  :: d_step {
       node == READER && announcedIndex != 0 && !IS_LEADER(READER) &&
           (announcedTerm == TERM(READER) || MUTANT == FOREIGN_COMMIT) ->
       learnCommit();
       skip
     }

  :: d_step { CAN_RESTART(INTACT_DISK) -> restartProcess(); skip }
  :: CAN_RESTART(OLD_DISK) && CAN_LOSE_STATE ->
     selectValue(value, LAST_INDEX(node));
     d_step { restartFromOldDisk() }
  :: d_step { CAN_RESTART(EMPTY_DISK) && CAN_LOSE_STATE -> restartFromOldDisk(); emptyMask = MASK(node) }
  :: d_step {
       CAN_RESTART(COPIED_DISK) && originalMask == 0 && !HAS(recoveringMask, node) ->
       restartProcess();
       copyDisk(disks[node], originalDisk);
       originalMask = MASK(node);
       disks[node].intactLength = 0
     }
  :: d_step {
       CAN_RESTART(COPIED_DISK) && HAS(originalMask, node) && CAN_LOSE_STATE ->
       restartProcess();
       copyDisk(originalDisk, disks[node]);
       emptyMask = 0;
       lostMask = MASK(node)
     }
  :: d_step { CAN_ERASE && erasedMask == 0 && CAN_LOSE_STATE -> erasedMask = MASK(node) }

  :: d_step {
       CAN_HAND_OFF && CAN_PROPOSE && LAST(node).leafState == WRITABLE ->
       appendEntry(0);
       LAST(node).leafState = FROZEN
     }
  :: d_step {
       recipientState == STAGED && KNOWS_LEAF_STATE(FROZEN, EARLY_ACTIVATE) ->
       recipientState = ACTIVATED;
       recipientVersion = APPLIED(node).pointVersion
     }
  :: d_step {
       recipientState != STAGED && CAN_PROPOSE && LAST(node).leafState == FROZEN ->
       appendEntry(0);
       LAST(node).leafState = SEALED
     }
  :: d_step {
       recipientState == ACTIVATED && KNOWS_LEAF_STATE(SEALED, EARLY_DISCARD) -> recipientState = RELEASED
     }
  :: d_step { recipientState == RELEASED -> recipientState = WRITTEN; recipientVersion++ }
  :: else
  fi
}

init {
  atomic {
    for (node : 0 .. NODE_COUNT - 1) { TERM(node) = 1; TERM_AT(node, 0) = 1 }
    entries[0].voters = VOTER_MASK;
    committedTerms[0] = 1;
    node = 0;
    selectValue(node, NODE_COUNT - 1);
    leaderMask = MASK(node) & VOTER_MASK;
    node = 0
  }
  do
  :: atomic {
       selectValue(node, NODE_COUNT - 1);
       runStep();
       d_step {
         checkInvariants();
         if
         :: announcedIndex <= commitIndexes[READER] -> announcedTerm = 0; announcedIndex = 0
         :: else
         fi;
         node = 0; peer = 0; value = 0
       }
     }
  od
}

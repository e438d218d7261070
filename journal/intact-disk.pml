/*
 * The restart rule with intact disks; see live-majority-waits.md. It extends the model of
 * restart-rule.md by the evidence in tmpfs, and by a copy of a disk that runs on a second machine.
 *
 *   spin -a [-DPARAMETER=VALUE...] intact-disk.pml
 *   cc -O2 -DSAFETY -DNOREDUCE -DHC4 -o pan pan.c && ./pan -E -w27 -m100000
 *
 * Entries form a tree and are numbered in order of creation, so a log is the number of its last
 * entry. A voter may receive any prefix of any leader's log at any time, and replies are counted
 * late or never. A restored disk has any log that ever existed, its last term and no vote.
 * Not modeled: leases, reads, compaction, unsynced writes, erased voters.
 */
#define PROPOSED 0
#define NO_FENCES 1     /* Every claim counts. Expected to fail. */
#define DEMOTED_VOTES 2 /* A demoted voter may stand in for an active one. Expected to fail. */
#define INTACT_HALF 3   /* One intact voter of two counts as recovered. Expected to fail. */
#define FIRST_FENCES 4  /* The initial entry of a new group fences its voters. Expected to fail. */
#define REPEATED_TICKET 5 /* The directory accepts a stop ticket twice. Expected to fail. */
#define TICKET_AND_TMPFS 6 /* A stop with a ticket keeps the claim in tmpfs. Expected to fail. */

#ifndef RULE
#define RULE PROPOSED
#endif
#ifndef NODE_COUNT /* At most 5. */
#define NODE_COUNT 3
#endif
#ifndef INITIAL_VOTER_COUNT
#define INITIAL_VOTER_COUNT NODE_COUNT
#endif
#ifndef MAX_TERM /* At most 4. */
#define MAX_TERM 2
#endif
#ifndef MAX_ENTRIES /* At most 4, in addition to the initial entry. */
#define MAX_ENTRIES 2
#endif
#ifndef MAX_RESTARTS /* 0 allows any number. */
#define MAX_RESTARTS 0
#endif
#ifndef MAX_LOST /* Voters that have lost state and have not yet recovered. */
#define MAX_LOST 1
#endif
#ifndef CAN_RECONFIGURE
#define CAN_RECONFIGURE 0
#endif

#ifndef CAN_REQUEST_FENCES /* See memory-snapshot-restores-sync-position.md. */
#define CAN_REQUEST_FENCES 0
#endif

#ifndef HAS_TICKETS /* One orderly stop may get a ticket. See stop-tickets.md. */
#define HAS_TICKETS 0
#endif

#ifndef MAX_ROLLED_BACK /* Those of MAX_LOST that have an old disk, and not an empty one. */
#define MAX_ROLLED_BACK MAX_LOST
#endif
#ifndef IS_NEW_GROUP /* No replica exists at the start. See trusted-disks-hid-waits.md. */
#define IS_NEW_GROUP 0
#endif

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define NONE 7

/* Bit masks of the senders of replies. A recovered sender is also intact. */
typedef Replies {
  unsigned all : 5;
  unsigned nonempty : 5;
  unsigned intact : 5;
  unsigned recovered : 5
}

typedef Entry {
  unsigned term : 3;
  unsigned prefix : 5;        /* Bit mask of the entries in the log that ends here. */
  unsigned voters : 5;
  unsigned old_voters : 5;    /* The configuration before the latest change. */
  unsigned configuration : 3; /* The entry that made the latest change. */
  unsigned points : 5;        /* Nodes whose present run has a recovery point in this log. */
  byte fence[NODE_COUNT];      /* The index of each node's last fence in this log. */
  Replies acks
}

typedef Machine {
  unsigned term : 3;
  unsigned vote : 3;
  unsigned log : 3;           /* NONE on an empty disk. */
  unsigned is_configuration_committed : 1;
  unsigned has_ticket : 1;    /* The disk has the ticket, and all that its run has synced. */
  unsigned claim : 3          /* The intact index in tmpfs: the last commit index while recovered, or 0. */
}

typedef Node {
  unsigned role : 2;
  unsigned restarted_peers : 5; /* Nodes that have restarted since this candidate's pre-vote. */
  Replies votes
}

typedef Term {
  unsigned log : 3;           /* The leader's log, or NONE if the term has had no leader. */
  unsigned commit : 3;        /* NONE until the leader commits an entry of this term. */
  unsigned is_active : 1
}

Entry entries[MAX_ENTRIES + 1];
Node nodes[NODE_COUNT];
Machine machines[NODE_COUNT];
Machine spare;                /* The stopped machine of the node spare_owner. */
byte spare_owner = NONE;
Machine stopped;              /* A copy of the disk of ticket_owner at its orderly stop. */
byte ticket_owner = NONE;
bool is_ticket_valid;         /* The state of the directory. */
Term terms[5];
byte entry_count, restart_count;
byte recovering, emptied;     /* Bit masks of nodes; emptied is a subset of recovering. */
byte prepared;                /* Nodes whose present run has the proof of GroupFounder. */
byte rolled_back;             /* Ghost state for the fault bound. */
hidden byte i, j, swapped;

#define BIT(index) (1 << (index))
#define HAS(mask, index) (((mask) >> (index)) & 1)
#define COUNT(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2) + HAS(mask, 3) + HAS(mask, 4))
#define CONTAINS(log, entry) ((log) != NONE && HAS(entries[log].prefix, entry))
#define INDEX(entry) COUNT(entries[entry].prefix)
#define POSITION(log) ((log) == NONE -> 0 : entries[log].term * 8 + (log))
#define SELF machines[id]
#define LAST entries[SELF.log]
#define HAS_REPLICA(node) (machines[node].log != NONE || HAS(emptied, node))

#define IS_INTACT(node, log) \
  (!HAS(recovering, node) || \
   entries[log].fence[node] > 0 && \
      machines[node].claim >= (RULE == NO_FENCES -> 1 : entries[log].fence[node]))

#define IS_QUORUM(voters, all, nonempty, intact, recovered) \
  (2 * COUNT((voters) & (all)) > COUNT(voters) && \
      2 * COUNT((voters) & (recovered)) >= COUNT(voters) || \
   2 * COUNT((voters) & (intact)) > COUNT(voters) || \
   ((voters) & (nonempty)) == (voters) || \
   RULE == INTACT_HALF && COUNT(voters) == 2 && ((voters) & (all)) == (voters) && \
      ((voters) & (intact)) || \
   RULE == DEMOTED_VOTES && COUNT(voters) == 2 && ((voters) & (recovered)) && COUNT(recovered) >= 2)

#define IS_QUORUM_WITH_SELF(voters, replies) \
  IS_QUORUM(voters, replies.all | BIT(id), replies.nonempty | BIT(id) & ~emptied, \
            replies.intact | IS_INTACT(id, SELF.log) << id, \
            replies.recovered | BIT(id) & ~recovering)

#define HAS_QUORUM(replies) \
  (IS_QUORUM_WITH_SELF(LAST.voters, replies) && \
   (SELF.is_configuration_committed || IS_QUORUM_WITH_SELF(LAST.old_voters, replies)))

inline add_reply(replies, recipient_log) {
  replies.all = replies.all | BIT(id);
  replies.nonempty = replies.nonempty | BIT(id) & ~emptied;
  replies.intact = replies.intact | IS_INTACT(id, recipient_log) << id;
  replies.recovered = replies.recovered | BIT(id) & ~recovering
}

inline clear_replies(replies) {
  replies.all = 0;
  replies.nonempty = 0;
  replies.intact = 0;
  replies.recovered = 0
}

inline clear_acks(last_entry) {
  for (i : 0 .. last_entry) {
    if
    :: entries[i].term == SELF.term -> clear_replies(entries[i].acks)
    :: else
    fi
  }
}

inline step_down() {
  if
  :: nodes[id].role == LEADER -> terms[SELF.term].is_active = 0; clear_acks(entry_count)
  :: else
  fi;
  nodes[id].role = FOLLOWER;
  nodes[id].restarted_peers = 0;
  clear_replies(nodes[id].votes)
}

inline clear_points() {
  for (j : 0 .. entry_count) {
    entries[j].points = entries[j].points & ~BIT(id)
  }
}

inline learn_commit(entry) {
  SELF.is_configuration_committed = SELF.is_configuration_committed || LAST.configuration <= entry;
  if
  :: HAS(entries[entry].points, id) ->
     recovering = recovering & ~BIT(id);
     emptied = emptied & ~BIT(id);
     rolled_back = rolled_back & ~BIT(id);
     clear_points()
  :: else
  fi;
  if
  :: !HAS(recovering, id) && INDEX(entry) > SELF.claim -> SELF.claim = INDEX(entry)
  :: else
  fi
}

/* Every leader has all entries that were committed in earlier terms. */
inline check_invariants() {
  for (i : 1 .. MAX_TERM - 1) {
    for (j : i + 1 .. MAX_TERM) {
      assert(terms[i].commit == NONE || terms[j].log == NONE ||
             CONTAINS(terms[j].log, terms[i].commit))
    }
  }
}

inline start_election() {
  SELF.term < MAX_TERM && SELF.log != NONE && HAS(LAST.voters | LAST.old_voters, id) ->
  step_down();
  SELF.term++;
  SELF.vote = id;
  nodes[id].role = CANDIDATE
}

inline grant_vote(candidate) {
  HAS_REPLICA(id) && candidate < NODE_COUNT && candidate != id && nodes[candidate].role == CANDIDATE &&
  !HAS(recovering & nodes[candidate].restarted_peers, id) &&
  POSITION(SELF.log) <= POSITION(machines[candidate].log) &&
  (SELF.term < machines[candidate].term ||
      SELF.term == machines[candidate].term && SELF.vote == NONE) ->
  step_down();
  SELF.term = machines[candidate].term;
  SELF.vote = id; /* Only its presence matters. */
  add_reply(nodes[candidate].votes, machines[candidate].log)
}

inline become_leader() {
  nodes[id].role == CANDIDATE && HAS_QUORUM(nodes[id].votes) ->
  assert(terms[SELF.term].log == NONE);
  nodes[id].role = LEADER;
  nodes[id].restarted_peers = 0;
  clear_replies(nodes[id].votes);
  terms[SELF.term].log = SELF.log;
  terms[SELF.term].is_active = 1;
  check_invariants();
  skip
}

/*
 * Appends a write if changed_node is the leader, and otherwise promotes or demotes that node. The
 * entry is the recovery point of the nodes in the mask known, and fences those that are not intact.
 */
inline append_entry(changed_node, known) {
  nodes[id].role == LEADER && entry_count < MAX_ENTRIES && changed_node < NODE_COUNT &&
  ((known) & ~recovering) == 0 && (recovering & BIT(id) & ~(known) & ~LAST.points) == 0 &&
  (changed_node == id ||
      CAN_RECONFIGURE && SELF.is_configuration_committed && terms[SELF.term].commit != NONE &&
         COUNT(LAST.voters ^ BIT(changed_node)) >= 2) ->
  entry_count++;
  entries[entry_count].term = SELF.term;
  entries[entry_count].prefix = LAST.prefix | BIT(entry_count);
  entries[entry_count].voters = LAST.voters ^ (changed_node == id -> 0 : BIT(changed_node));
  entries[entry_count].old_voters = (changed_node == id -> LAST.old_voters : LAST.voters);
  entries[entry_count].configuration = (changed_node == id -> LAST.configuration : entry_count);
  entries[entry_count].points = LAST.points | (known);
  for (i : 0 .. NODE_COUNT - 1) {
    entries[entry_count].fence[i] =
        (HAS(known, i) && !IS_INTACT(i, SELF.log) || LAST.fence[i] == 0 ->
            INDEX(entry_count) : LAST.fence[i])
  }
  SELF.is_configuration_committed = SELF.is_configuration_committed && changed_node == id;
  SELF.log = entry_count;
  terms[SELF.term].log = entry_count
}

/* Voids the claims of a recovered node that are below its present one. */
inline append_requested_fence(fenced_node) {
  CAN_REQUEST_FENCES && fenced_node < NODE_COUNT && !HAS(recovering, fenced_node) &&
  nodes[id].role == LEADER && !HAS(recovering, id) && entry_count < MAX_ENTRIES &&
  machines[fenced_node].claim > LAST.fence[fenced_node] ->
  append_entry(id, 0);
  LAST.fence[fenced_node] = machines[fenced_node].claim
}

inline commit_entry(entry) {
  entry <= entry_count && nodes[id].role == LEADER && entries[entry].term == SELF.term &&
  (terms[SELF.term].commit == NONE || terms[SELF.term].commit < entry) &&
  HAS_QUORUM(entries[entry].acks) ->
  terms[SELF.term].commit = entry;
  clear_acks(entry);
  learn_commit(entry);
  check_invariants();
  skip
}

/* Receives the log of the leader of leader_term up to entry, with or without its commit index. */
inline accept_entries(leader_term, entry, has_commit) {
  HAS_REPLICA(id) &&
  CONTAINS(terms[leader_term].log, entry) && (!has_commit || terms[leader_term].commit != NONE) &&
  (SELF.term < leader_term || SELF.term == leader_term && nodes[id].role != LEADER) ->
  step_down();
  SELF.vote = (SELF.term == leader_term -> SELF.vote : NONE);
  SELF.term = leader_term;
  if
  :: !CONTAINS(SELF.log, entry) ->
     SELF.is_configuration_committed = entries[entry].configuration == 0 ||
         CONTAINS(SELF.log, entries[entry].configuration) &&
            (SELF.is_configuration_committed ||
                LAST.configuration != entries[entry].configuration);
     SELF.log = entry
  :: else
  fi;
  if
  :: has_commit ->
     swapped = (entry < terms[leader_term].commit -> entry : terms[leader_term].commit);
     learn_commit(swapped)
  :: else
  fi;
  for (i : 0 .. entry) {
    if
    :: terms[leader_term].is_active && entries[i].term == leader_term &&
       (!HAS(recovering, id) || HAS(entries[i].points, id)) &&
       (terms[leader_term].commit == NONE || terms[leader_term].commit < i) ->
       add_reply(entries[i].acks, terms[leader_term].log)
    :: else
    fi
  }
}

#define CAN_RESTART (MAX_RESTARTS == 0 || restart_count < MAX_RESTARTS)
#define CAN_LOSE_STATE (CAN_RESTART && COUNT((rolled_back | emptied) & ~BIT(id)) < MAX_LOST)
#define CAN_ROLL_BACK (CAN_LOSE_STATE && COUNT(rolled_back & ~BIT(id)) < MAX_ROLLED_BACK)
#define WAS_COMMITTED_IN(term, entry) CONTAINS(terms[term].commit, entry)

inline restart_process() {
  step_down();
  restart_count = restart_count + (MAX_RESTARTS > 0);
  recovering = recovering | BIT(id);
  prepared = prepared & ~BIT(id);
  clear_points();
  for (i : 0 .. NODE_COUNT - 1) {
    if
    :: nodes[i].role == CANDIDATE -> nodes[i].restarted_peers = nodes[i].restarted_peers | BIT(id)
    :: else
    fi
  }
}

/* Any disk that lacks the sync position also voids the claim. */
inline reboot_machine() {
  restart_process();
  SELF.claim = 0
}

inline erase_disk() {
  reboot_machine();
  SELF.has_ticket = 0;
  SELF.term = 0;
  SELF.vote = NONE;
  SELF.log = NONE;
  SELF.is_configuration_committed = 1;
  emptied = emptied | BIT(id);
  rolled_back = rolled_back & ~BIT(id)
}

inline restore_disk(entry) {
  entry <= entry_count && CAN_ROLL_BACK ->
  reboot_machine();
  SELF.has_ticket = 0;
  SELF.term = entries[entry].term;
  SELF.vote = NONE;
  SELF.log = entry;
  SELF.is_configuration_committed =
      WAS_COMMITTED_IN(1, LAST.configuration) || WAS_COMMITTED_IN(2, LAST.configuration) ||
      WAS_COMMITTED_IN(3, LAST.configuration) || WAS_COMMITTED_IN(4, LAST.configuration);
  emptied = emptied & ~BIT(id);
  rolled_back = rolled_back | BIT(id)
}

#define SWAP(field) swapped = spare.field; spare.field = SELF.field; SELF.field = swapped

/* The node goes on with a copy of its disk. The original keeps its tmpfs. */
inline start_copy() {
  CAN_RESTART && spare_owner == NONE && SELF.claim > 0 ->
  spare_owner = id;
  spare.term = SELF.term;
  spare.vote = SELF.vote;
  spare.log = SELF.log;
  spare.is_configuration_committed = SELF.is_configuration_committed;
  spare.claim = SELF.claim;
  spare.has_ticket = SELF.has_ticket;
  reboot_machine()
}

inline switch_machine() {
  CAN_ROLL_BACK && spare_owner == id && !HAS(emptied, id) ->
  restart_process();
  SWAP(term); SWAP(vote); SWAP(log); SWAP(is_configuration_committed); SWAP(claim);
  SWAP(has_ticket);
  rolled_back = rolled_back | BIT(id)
}

/* The claim moves from tmpfs to the disk, where it counts only once the directory accepts it. */
inline stop_with_ticket() {
  HAS_TICKETS && CAN_RESTART && ticket_owner == NONE && SELF.claim > 0 ->
  restart_process();
  ticket_owner = id;
  is_ticket_valid = 1;
  stopped.term = SELF.term;
  stopped.vote = SELF.vote;
  stopped.log = SELF.log;
  stopped.is_configuration_committed = SELF.is_configuration_committed;
  stopped.claim = SELF.claim;
  SELF.has_ticket = 1;
  SELF.claim = (RULE == TICKET_AND_TMPFS -> SELF.claim : 0)
}

/* Any run on that disk may do so, however late. */
inline redeem_ticket() {
  SELF.has_ticket && is_ticket_valid && HAS(recovering, id) ->
  is_ticket_valid = RULE == REPEATED_TICKET;
  SELF.claim = (stopped.claim > SELF.claim -> stopped.claim : SELF.claim)
}

inline restore_stopped_disk() {
  ticket_owner == id && CAN_ROLL_BACK ->
  reboot_machine();
  SELF.term = stopped.term;
  SELF.vote = stopped.vote;
  SELF.log = stopped.log;
  SELF.is_configuration_committed = stopped.is_configuration_committed;
  SELF.has_ticket = 1;
  emptied = emptied & ~BIT(id);
  rolled_back = rolled_back | BIT(id)
}

/* The copy precedes the group, so the node has lost state until it has a proof or recovers. */
inline start_copy_without_replica() {
  IS_NEW_GROUP && CAN_ROLL_BACK && spare_owner == NONE && SELF.claim > 0 ->
  start_copy();
  SELF.term = 0;
  SELF.vote = NONE;
  SELF.log = NONE;
  rolled_back = rolled_back | BIT(id)
}

/* An atomic inquiry, for at most three nodes. */
inline prepare_group() {
  IS_NEW_GROUP && !HAS_REPLICA(0) && !HAS_REPLICA(1) && !HAS_REPLICA(NODE_COUNT - 1) ->
  prepared = prepared | BIT(id)
}

inline create_replica() {
  !HAS_REPLICA(id) ->
  SELF.term = 1;
  SELF.log = 0;
  SELF.claim = HAS(prepared, id);
  recovering = recovering & ~(prepared & BIT(id));
  rolled_back = rolled_back & ~(prepared & BIT(id));
  prepared = prepared & ~BIT(id)
}

#define FOR_EACH_INDEX(step) \
  :: d_step { step(0) } :: d_step { step(1) } :: d_step { step(2) } \
  :: d_step { step(3) } :: d_step { step(4) }
#define ACCEPT_ENTRY(term, entry) \
  :: d_step { accept_entries(term, entry, 0); skip } \
  :: d_step { accept_entries(term, entry, 1); skip }
#define ACCEPT_ANY_ENTRY(term) \
  ACCEPT_ENTRY(term, 0) ACCEPT_ENTRY(term, 1) ACCEPT_ENTRY(term, 2) \
  ACCEPT_ENTRY(term, 3) ACCEPT_ENTRY(term, 4)
/* The leader has heard of no restart, of one, or of all. */
#define APPEND_ENTRY(node) \
  :: d_step { append_entry(id, recovering & (BIT(node) | BIT(id))) } \
  :: d_step { append_entry(node, 0) }

proctype run_node(byte id) {
  do
  :: d_step { start_election() }
  FOR_EACH_INDEX(grant_vote)
  :: d_step { become_leader(); skip }
  APPEND_ENTRY(0) APPEND_ENTRY(1) APPEND_ENTRY(2) APPEND_ENTRY(3) APPEND_ENTRY(4)
  :: d_step { append_entry(id, recovering) }
  FOR_EACH_INDEX(append_requested_fence)
  FOR_EACH_INDEX(commit_entry)
  ACCEPT_ANY_ENTRY(1) ACCEPT_ANY_ENTRY(2) ACCEPT_ANY_ENTRY(3)
  :: d_step { CAN_RESTART -> restart_process(); skip }
  :: d_step { CAN_RESTART -> reboot_machine() }
  :: d_step { CAN_LOSE_STATE -> erase_disk() }
  FOR_EACH_INDEX(restore_disk)
  :: d_step { start_copy() }
  :: d_step { switch_machine() }
  :: d_step { stop_with_ticket() }
  :: d_step { redeem_ticket() }
  :: d_step { restore_stopped_disk() }
  :: d_step { start_copy_without_replica() }
  :: d_step { prepare_group() }
  :: d_step { create_replica() }
  od
}

/*
 * Unless IS_NEW_GROUP, node 0 leads term 1, and every node has entry 0, which is committed and
 * fences them all.
 */
init {
  byte id;
  atomic {
    for (id : 0 .. 4) {
      terms[id].log = (id == 1 -> 0 : NONE);
      terms[id].commit = terms[id].log
    }
    terms[1].is_active = !IS_NEW_GROUP;
    recovering = (IS_NEW_GROUP -> BIT(NODE_COUNT) - 1 : 0);
    entries[0].term = 1;
    entries[0].prefix = 1;
    entries[0].voters = BIT(INITIAL_VOTER_COUNT) - 1;
    nodes[0].role = (IS_NEW_GROUP -> FOLLOWER : LEADER);
    for (id : 0 .. NODE_COUNT - 1) {
      SELF.term = !IS_NEW_GROUP;
      SELF.vote = (IS_NEW_GROUP -> NONE : id);
      SELF.log = (IS_NEW_GROUP -> NONE : 0);
      SELF.is_configuration_committed = 1;
      SELF.claim = !IS_NEW_GROUP;
      entries[0].fence[id] = !IS_NEW_GROUP || RULE == FIRST_FENCES;
      run run_node(id)
    }
  }
}

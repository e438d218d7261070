/*
 * A query finds a point that moves between cells, without any clock. docs/protocols/query.md
 * describes the rule.
 *
 * A point is inserted into its new leaf, and then removed from its old leaf. A handoff transfers the
 * old leaf from a donor to a recipient. One node holds a replica of both of these cells. It applies
 * their logs late, drops departure records, replaces a replica by a new copy, and restarts. The
 * coordinator receives cursors of that node and of the directory at any time.
 *
 * Checked: a query that ends without a restart has found the point.
 *
 * Simplifications: a cell read sees at least what was committed when its confirmation started
 * (quorum-read.pml), the point moves once, and there is one handoff and one directory leader.
 *
 * check: pass
 * check: fail -DMUTANT=LATE_CURSOR
 * check: fail -DMUTANT=LATE_DIRECTORY_CURSOR
 * check: fail -DMUTANT=LATE_REPORT_VALUE
 * check: fail -DMUTANT=IGNORED_RUN_ID
 * check: fail -DMUTANT=IGNORED_HORIZON
 * check: fail -DMUTANT=COPY_WITHOUT_HORIZON
 * check: fail -DMUTANT=HANDOFF_WITHOUT_DEPARTURES
 * check: fail -DMUTANT=HANDOFF_WITHOUT_HORIZON
 * check: fail -DMUTANT=IGNORED_DONOR_HORIZON
 * check: fail -DMUTANT=EARLY_CONFIRMATION
 * check: fail -DMUTANT=IGNORED_HISTORY_CURSOR
 */

#define NONE 0
#define LATE_CURSOR 1                /* The request echoes a cursor from after the query's start. */
#define LATE_DIRECTORY_CURSOR 2      /* The same for the directory's cursor. */
#define LATE_REPORT_VALUE 3          /* A node reads its counter at a report's reply, not before. */
#define IGNORED_RUN_ID 4             /* A cursor from before the node's restart counts. */
#define IGNORED_HORIZON 5            /* A dropped record does not advance the horizon. */
#define COPY_WITHOUT_HORIZON 6       /* A new copy claims the departures in its snapshot. */
#define HANDOFF_WITHOUT_DEPARTURES 7 /* Activate carries no record. */
#define HANDOFF_WITHOUT_HORIZON 8    /* The recipient claims the departures from before Stage. */
#define IGNORED_DONOR_HORIZON 9      /* The donor claims records that it has dropped. */
#define EARLY_CONFIRMATION 10        /* A scan that follows a departure reuses the first round. */
#define IGNORED_HISTORY_CURSOR 11    /* A history covers queries from before its cursor. */
#ifndef MUTANT
#define MUTANT NONE
#endif

#define DONOR 0
#define RECIPIENT 1
#define UNKNOWN 255
#define MAX(a, b) ((a) > (b) -> (a) : (b))

mtype = { REMOVAL, SEAL, STAGE, ACTIVATE };

typedef Cell {
  mtype entries[3];
  byte commitIndex;
  /* The node's replica. */
  byte appliedIndex;
  bool ownsLeaf, hasPoint;
  byte pointRecord; /* The counter value of the point's departure, or 0 without a record. */
  byte horizon;     /* The replica has every departure with a higher value. */
};

Cell cells[2];
bool isInNewCell, isRemoved, isDonorLogComplete, isFrozen, isReleased, hasQueryStarted, hasScannedOld;

/* The donor leader's record of a removal after its horizon, and the content of Activate. */
bool donorHasRecord, donorHasDroppedRecord, activateHasPoint, activateHasRecord, activateIsComplete;
byte activateDirectoryValue = UNKNOWN;

/* The recipient's horizon for the leaf, unless a query has at least this value of the directory. */
byte handoffHorizon, handoffDirectoryValue = UNKNOWN;

/* The node. Its counter was at reportValue before the directory issued reportDirectoryValue. */
byte runId, counter, stageValue, reportValue, reportDirectoryValue = UNKNOWN;

/* The directory's counter, and the latest cursors that the coordinator has received. */
byte directoryCounter, latestDirectoryValue, latestRunId = UNKNOWN, latestValue;

inline commitEntry(cell, entry) {
  cells[cell].entries[cells[cell].commitIndex] = entry;
  cells[cell].commitIndex++
}

inline recordDeparture(cell) {
  counter++;
  cells[cell].pointRecord = counter
}

inline applyEntry(cell) {
  if
  :: cells[cell].entries[cells[cell].appliedIndex] == REMOVAL ->
     cells[cell].hasPoint = false;
     recordDeparture(cell)
  :: cells[cell].entries[cells[cell].appliedIndex] == SEAL -> cells[cell].ownsLeaf = false
  :: cells[cell].entries[cells[cell].appliedIndex] == STAGE -> counter++; stageValue = counter
  :: cells[cell].entries[cells[cell].appliedIndex] == ACTIVATE ->
     cells[cell].ownsLeaf = true;
     cells[cell].hasPoint = activateHasPoint;
     cells[cell].horizon = 0; /* The recipient had no leaf. */
     counter++;
     handoffHorizon =
         (MUTANT == HANDOFF_WITHOUT_HORIZON -> 0 : (activateIsComplete -> stageValue : counter));
     handoffDirectoryValue = (activateIsComplete -> activateDirectoryValue : UNKNOWN);
     if
     :: activateHasRecord -> recordDeparture(cell)
     :: else -> skip
     fi
  fi;
  cells[cell].appliedIndex++
}

inline applyCommittedEntries(cell) {
  do
  :: cells[cell].appliedIndex < cells[cell].commitIndex -> applyEntry(cell)
  :: else -> break
  od
}

/* A snapshot has the points, and no departure record. */
inline installCopy(cell) {
  applyCommittedEntries(cell);
  counter++;
  cells[cell].pointRecord = 0;
  cells[cell].horizon = (MUTANT == COPY_WITHOUT_HORIZON -> 0 : counter);
  if
  :: cell == RECIPIENT -> stageValue = counter; handoffHorizon = 0; handoffDirectoryValue = UNKNOWN
  :: else -> skip
  fi
}

proctype movePoint() provided (!hasScannedOld) {
  isInNewCell = true;
  atomic {
    if
    :: !isFrozen -> commitEntry(DONOR, REMOVAL); donorHasRecord = isDonorLogComplete
    :: isReleased -> commitEntry(RECIPIENT, REMOVAL)
    fi;
    isRemoved = true
  }
}

proctype transferLeaf() provided (!hasScannedOld) {
  isDonorLogComplete = true;
  if /* The donor's leader may report to the directory before it sends Stage. */
  :: d_step { directoryCounter++; activateDirectoryValue = directoryCounter }
  :: skip
  fi;
  d_step { commitEntry(RECIPIENT, STAGE) };
  atomic {
    isFrozen = true;
    if
    :: donorHasRecord -> donorHasRecord = false; donorHasDroppedRecord = true
    :: skip
    fi;
    activateHasPoint = !isRemoved;
    activateHasRecord = donorHasRecord && MUTANT != HANDOFF_WITHOUT_DEPARTURES;
    activateIsComplete = !donorHasDroppedRecord || MUTANT == IGNORED_DONOR_HORIZON
  };
  d_step { commitEntry(RECIPIENT, ACTIVATE) };
  d_step { commitEntry(DONOR, SEAL); isReleased = true }
}

proctype runReplica(byte cell) provided (!hasScannedOld) {
  do
  :: d_step { cells[cell].appliedIndex < cells[cell].commitIndex -> applyEntry(cell) }
  :: d_step {
       cells[cell].pointRecord > 0 ->
       cells[cell].horizon =
           MAX(cells[cell].horizon, (MUTANT == IGNORED_HORIZON -> 0 : cells[cell].pointRecord));
       cells[cell].pointRecord = 0
     }
  od
}

proctype replaceReplicas() provided (!hasScannedOld) {
  if
  :: d_step { installCopy(DONOR) }
  :: d_step { installCopy(RECIPIENT) }
  :: d_step {
       applyCommittedEntries(DONOR);
       applyCommittedEntries(RECIPIENT);
       runId++;
       counter = 0;
       reportDirectoryValue = UNKNOWN;
       installCopy(DONOR);
       installCopy(RECIPIENT)
     }
  fi
}

/* One report of the node, whose reply is lost if the node restarts. */
proctype sendReport() provided (!hasScannedOld) {
  byte sentRunId, sentValue, replyValue;
  d_step { sentRunId = runId; sentValue = counter };
  d_step { directoryCounter++; replyValue = directoryCounter };
  d_step {
    sentRunId == runId ->
    reportValue = (MUTANT == LATE_REPORT_VALUE -> counter : sentValue);
    reportDirectoryValue = replyValue
  }
}

/* Only the mutants read the cursors again after the query's start. */
proctype receiveCursors()
    provided (!hasQueryStarted || MUTANT == LATE_CURSOR || MUTANT == LATE_DIRECTORY_CURSOR) {
  do
  :: d_step { latestRunId = runId; latestValue = counter }
  :: latestDirectoryValue = directoryCounter
  od
}

/* The replica confirms the read, and may apply further entries before it scans. */
inline scanOldLeaf(cell) {
  applyCommittedEntries(cell);
  if
  :: MUTANT == LATE_CURSOR -> cursorRunId = latestRunId; cursorValue = latestValue
  :: MUTANT == LATE_DIRECTORY_CURSOR -> directoryValue = latestDirectoryValue
  :: else -> skip
  fi;
  if
  :: cursorRunId == runId || (MUTANT == IGNORED_RUN_ID && cursorRunId != UNKNOWN) ->
     sinceValue = cursorValue
  :: else -> sinceValue = 0 /* No cursor. */
  fi;
  sinceValue = MAX(sinceValue, (reportDirectoryValue <= directoryValue -> reportValue : 0));
  if
  :: cells[cell].ownsLeaf ->
     hasScannedOld = true;
     isFound = isFound || cells[cell].hasPoint;
     hasDeparture = cells[cell].pointRecord > sinceValue;
     hasGap = (sinceValue == 0 || cells[cell].horizon > sinceValue
         || (cell == RECIPIENT && handoffHorizon > sinceValue
             && directoryValue < handoffDirectoryValue && MUTANT != IGNORED_HISTORY_CURSOR))
  :: else -> skip
  fi;
  sinceValue = 0
}

/* A restart is a new query, which the search covers as one that starts later. */
proctype runQuery() {
  byte cursorRunId, cursorValue, directoryValue, sinceValue;
  bool wasInNewCell, isFound, hasDeparture, hasGap;
  d_step {
    hasQueryStarted = true;
    cursorRunId = latestRunId;
    cursorValue = latestValue;
    directoryValue = latestDirectoryValue;
    /* The oldest state that a read of the new cell may see. */
    wasInNewCell = isInNewCell;
    isFound = wasInNewCell
  };
  do
  :: d_step { !hasScannedOld -> scanOldLeaf(DONOR) }
  :: d_step { !hasScannedOld -> scanOldLeaf(RECIPIENT) }
  :: hasScannedOld -> break
  od;
  assert(hasGap || isFound
      || (hasDeparture && (MUTANT == EARLY_CONFIRMATION -> wasInNewCell : isInNewCell)))
}

init {
  atomic {
    cells[DONOR].ownsLeaf = true;
    cells[DONOR].hasPoint = true;
    installCopy(DONOR);
    installCopy(RECIPIENT);
    run movePoint();
    run transferLeaf();
    run runReplica(DONOR);
    run runReplica(RECIPIENT);
    run replaceReplicas();
    run sendReport();
    run receiveCursors();
    run runQuery()
  }
}

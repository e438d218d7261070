package dev.coppice.server.ingest;

/** The work of one leader for an import. It holds only soft state, and lasts at most one term. */
interface GroupWorker {
  /** Runs about twice a second, and answers the requests that wait. */
  void tick();

  /** Returns false once the term has ended, or nothing remains to be done. */
  boolean isNeeded();

  void close();
}

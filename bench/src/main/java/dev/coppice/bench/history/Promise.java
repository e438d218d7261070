package dev.coppice.bench.history;

/** The promises of {@code docs/guarantees.md}, in its order. */
public enum Promise {
  DURABILITY("Acknowledged writes are durable"),
  EXACT_QUERIES("Queries are exact and reflect acknowledged writes"),
  LAST_WRITE_WINS("The last acknowledged write to an id wins"),
  EXPLICIT_FAILURE("A lost majority causes an error, not a wrong answer"),
  AVAILABILITY("Healthy cells keep serving");

  private final String title;

  Promise(String title) {
    this.title = title;
  }

  public String getTitle() {
    return title;
  }
}

package dev.coppice.protocol.message;

/** The kinds of failure that a caller sees. */
public enum ErrorCode {
  INVALID_ARGUMENT,
  UNAUTHENTICATED,
  NOT_FOUND,
  TOO_LARGE,
  OVERLOADED,
  UNAVAILABLE,
  DEADLINE_EXCEEDED,
  OUTCOME_UNKNOWN,
  PERMISSION_DENIED,
  /** A collection, alias or field exists with other settings, or is in use. */
  CONFLICT
}

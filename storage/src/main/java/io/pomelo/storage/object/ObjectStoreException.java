package io.pomelo.storage.object;

import java.io.IOException;

/** A failed request to an {@link ObjectStore}. Its message names the object. */
public final class ObjectStoreException extends IOException {
  /** What has failed. */
  public enum Reason {
    /** The store is unreachable, slow or throttling. */
    UNAVAILABLE,
    /** The credentials, the permissions or the bucket are wrong. */
    REFUSED,
    MISSING,
    DAMAGED,
    /** A lifecycle rule has moved the object to a storage class that cannot be read directly. */
    OFFLINE
  }

  private final Reason reason;

  public ObjectStoreException(Reason reason, String url, String detail) {
    super(
        switch (reason) {
              case UNAVAILABLE -> "the object store is unavailable for " + url;
              case REFUSED -> "cannot use " + url;
              case MISSING -> "object " + url + " is missing";
              case DAMAGED -> "object " + url + " is damaged";
              case OFFLINE ->
                  "object " + url + " is in an archival storage class, and must be restored";
            }
            + (detail.isEmpty() ? "" : ": " + detail));
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }

  /** Returns whether the store works, and only this object is unreadable. */
  public boolean isOfOneObject() {
    return reason == Reason.MISSING || reason == Reason.DAMAGED || reason == Reason.OFFLINE;
  }
}

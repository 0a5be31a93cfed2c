package io.pomelo.broker.core;

import io.pomelo.protocol.FormatVersion;

/**
 * The id of every broker command. Ids are stored in the log, so none may change or be reused. Ids
 * from 96 need {@link FormatVersion#V2}, and ids from 210 {@link FormatVersion#V3}, except that 96
 * to 127 and 180 to 207 need {@link FormatVersion#V4}; 255 belongs to the replica.
 */
public final class CommandType {
  public static final int UPDATE_METADATA = 0;

  public static final int OPEN_SESSION = 16;
  public static final int CLOSE_SESSION = 17;
  public static final int PRODUCE = 18;

  public static final int DECIDE_TRANSACTIONS = 32;
  public static final int RELEASE_MESSAGES = 33;

  public static final int FIRE_TIMERS = 48;
  public static final int SPLIT_BUCKET = 49;

  /** The body is a {@link CancelTimersRequest}. */
  public static final int CANCEL_TIMERS = 50;

  public static final int JOIN_GROUP = 64;
  public static final int COMMIT_PROGRESS = 65;
  public static final int REMOVE_MEMBER = 66;
  public static final int SUSPEND_MEMBER = 67;
  public static final int RESUME_MEMBER = 68;

  /** The body is a boolean, whether assignments are renewed, and a ChangeProgressRequest. */
  public static final int CHANGE_PROGRESS = 72;

  /** The body is a SubscriptionId. */
  public static final int DELETE_SUBSCRIPTION = 73;

  public static final int INHERIT_SUBSCRIPTIONS = 74;
  public static final int COMPLETE_HANDOVERS = 75;
  public static final int COMMIT_OFFSETS = 77;
  public static final int LOCK_QUEUES = 78;

  /** The body is the i64 position up to which renewals have expired. */
  public static final int EXPIRE_LOCKS = 79;

  public static final int EXPIRE_MESSAGES = 80;
  public static final int SET_QUOTA_VIOLATIONS = 81;

  public static final int PURGE_TIMERS = 128;
  public static final int CLEAR_BUCKETS = 129;

  /** The body is the i64 metadata version of the scan, and an ExpireCommand. */
  public static final int EXPIRE_UNCHANGED_TOPICS = 176;

  public static final int MERGE_SUBSCRIPTION = 177;

  /** Has no effect. It occurs only in logs of version 0.2. */
  public static final int CONFIRM_SUBSCRIPTIONS = 178;

  /** The body is a SubscriptionId and the i64 latest creation time that is confirmed. */
  public static final int CONFIRM_START = 179;

  /** The body is the i32 id of a topic, whose subscriptions a limit has kept from being created. */
  public static final int CREATE_SUBSCRIPTIONS = 109;

  /** The body is a PendingStart and a list of QueueOffset. */
  public static final int START_SUBSCRIPTION = 110;

  /** The body is the i64 time by which the group's clocks are behind the controller's. */
  public static final int SET_CLOCK_LAG = 111;

  /** The body is the i64 move id. */
  public static final int BEGIN_EXPORT = 180;

  /** The body is the i64 move id and the i64 export id. */
  public static final int END_EXPORT = 181;

  /** The body is that of END_EXPORT. */
  public static final int FREEZE_SHARD = 182;

  /** The body is the proposed MoveDecision. */
  public static final int DECIDE_MOVE = 183;

  /** The body is a ShardPage and its items. */
  public static final int IMPORT_PAGE = 184;

  /** The body is the MoveDecision that the other group of the move has answered. */
  public static final int LEARN_DECISION = 185;

  /** The body lists imported cancellations, each with the positions of its timer's copies. */
  public static final int RESOLVE_CANCELLATIONS = 186;

  /** The body is the i64 ownership version that the leader has seen, and a CancelTimersRequest. */
  public static final int CANCEL_OWNED_TIMERS = 187;

  /** The body is an OwnerRequest. */
  public static final int DECIDE_OWNED_TRANSACTIONS = 188;

  /** The body is an OwnerRequest. */
  public static final int REPORT_OWNED_ATTEMPTS = 189;

  /** The body is the i32 id of a topic with sealed queues. */
  public static final int REDIRECT_QUEUES = 190;

  /** The body is the i32 topic id. */
  public static final int BEGIN_MERGE = 191;

  /** The body is a MergePage. */
  public static final int MERGE_PAGE = 192;

  /**
   * The body is the i64 position of the BEGIN_MERGE, and a boolean: whether the merge is overdue.
   */
  public static final int FINISH_MERGE = 193;

  /** The body is the i64 position of the BEGIN_MERGE. */
  public static final int CANCEL_MERGE = 194;

  /** The body is an OldMemberGuard.Completion. */
  public static final int COMPLETE_UNOWNED_HANDOVERS = 196;

  /** The body is the i64 lowest first id and the i64 restore generation; see {@link RecordIds}. */
  public static final int BEGIN_ID_EPOCH = 144;

  /** The body is an i32 queue id, the HistorySource of its remote prefix, and a MessagePage. */
  public static final int IMPORT_HISTORY = 115;

  /** The body is a SharedPage, and the HistorySource of each member. It needs format version 5. */
  public static final int IMPORT_SHARED_HISTORY = 155;

  /** The body lists QueueFences. It needs format version 5. */
  public static final int END_SPLIT_FENCES = 151;

  /** The body is a ResumedHistories, and a MetadataUpdate. It needs format version 5. */
  public static final int RESUME_MOVED_QUEUES = 159;

  /** The body is a list of a HistoryId, the first offset to keep, and its visible position. */
  public static final int RELEASE_HISTORY = 116;

  /** The body is empty; see UnrecordedRestore. */
  public static final int RECORD_RESTORE = 117;

  /** Begins a leader's epoch of uploads to the object store; see ArchiveState. */
  public static final int OPEN_ARCHIVE = 118;

  /** The body is an ArchiveUpdate. */
  public static final int UPDATE_ARCHIVE = 119;

  /** The body is a PinArchiveRequest. */
  public static final int PIN_ARCHIVE = 120;

  /** Joins the resolved ranges of a dead-letter queue that was split. */
  public static final int RESOLVE_ABSENT_OFFSETS = 113;

  /** The body is a ReportBudgetRequest. */
  public static final int SET_MEMORY_BUDGET = 160;

  /** The body is a ReserveQueuesRequest. */
  public static final int RESERVE_QUEUES = 161;

  /** The body is the leader's verdict, and a ProgressStepRequest. */
  public static final int RUN_PROGRESS_STEP = 200;

  /** The body is a BeginLeaveRequest. */
  public static final int BEGIN_LEAVE = 208;

  public static final int UPDATE_KEY_LEASES = 122;
  public static final int EXPIRE_KEY_LEASES = 123;
  public static final int END_KEY_LEASES = 114;
  public static final int DRAIN_QUEUES = 124;

  /** The body is a SuspendAssignmentsRequest. */
  public static final int SUSPEND_ASSIGNMENTS = 210;

  /** The body is a ProgressReplacement. */
  public static final int REPLACE_PROGRESS = 211;

  /** The body is a list of ReplaySize. */
  public static final int SET_REPLAY_SIZES = 221;

  /** The body is the state of an {@link AgeCorrection}. */
  public static final int SET_AGE_CORRECTION = 222;

  /** Has no body. It ends the refusal of requests that follows a restore. */
  public static final int CONFIRM_METADATA = 226;

  /** The body is that of PRODUCE, and a trailer with a SendAttempt for each record. */
  public static final int PRODUCE_ATTEMPTS = 232;

  /** The body is a list of AttemptReport. */
  public static final int REPORT_ATTEMPTS = 100;

  /** The body is a list of AttemptRecall. */
  public static final int RECALL_ATTEMPTS = 101;

  /** The body is the i64 position through which unacknowledged half messages are rolled back. */
  public static final int EXPIRE_HALF_MESSAGES = 102;

  /** The body is a ResolvePullRequest. */
  public static final int RESOLVE_PULL = 103;

  /** The body is an ExchangeFiltersRequest. */
  public static final int CHANGE_FILTERS = 242;

  private static final int FIRST_V2_TYPE = 96;
  private static final int FIRST_V3_TYPE = 210;

  private CommandType() {}

  /** Returns the lowest format version whose replicas can apply {@code commandType}. */
  public static int getRequiredVersion(int commandType) {
    if ((commandType >= 96 && commandType <= 127) || (commandType >= 180 && commandType <= 207)) {
      return FormatVersion.V4;
    }
    if (commandType >= FIRST_V3_TYPE) {
      return FormatVersion.V3;
    }
    return commandType < FIRST_V2_TYPE ? FormatVersion.V1 : FormatVersion.V2;
  }
}

package io.pomelo.protocol.security;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.TopicNames;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The sender of a request, and what it may do. Immutable. */
public final class Principal {
  /** A node of this cluster, identified by its certificate. */
  public static final Principal NODE = new Principal(Kind.NODE, "", List.of(Permission.ADMIN));

  /** Every client of a node without security. */
  public static final Principal UNSECURED =
      new Principal(Kind.UNSECURED, "", List.of(Permission.ADMIN));

  private enum Kind {
    CREDENTIAL,
    NODE,
    UNSECURED
  }

  private final Kind kind;
  private final String name;

  /** Includes the implied privileges. */
  private final Map<Privilege, NamePatterns> patternsByPrivilege = new EnumMap<>(Privilege.class);

  public Principal(String credentialName, List<Permission> permissions) {
    this(Kind.CREDENTIAL, credentialName, permissions);
  }

  private Principal(Kind kind, String name, List<Permission> permissions) {
    this.kind = kind;
    this.name = name;
    for (Privilege privilege : Privilege.values()) {
      List<String> patterns = new ArrayList<>();
      for (Permission permission : permissions) {
        if (permission.privilege().implies(privilege)) {
          patterns.add(permission.pattern());
        } else if (permission.privilege().impliesOnFailureTopics(privilege)) {
          patterns.add(TopicNames.getRetryTopic(permission.pattern()));
          patterns.add(TopicNames.getDeadLetterTopic(permission.pattern()));
        }
      }
      patternsByPrivilege.put(privilege, new NamePatterns(List.copyOf(patterns)));
    }
  }

  /** Returns the name of the credential, or an empty string for a trusted principal. */
  public String getName() {
    return name;
  }

  public boolean isNode() {
    return kind == Kind.NODE;
  }

  /** Returns whether requests of this principal need no authorization. */
  public boolean isTrusted() {
    return kind != Kind.CREDENTIAL;
  }

  /** Returns the topics or groups on which this principal has {@code privilege}. */
  public NamePatterns getPatterns(Privilege privilege) {
    return Objects.requireNonNull(patternsByPrivilege.get(privilege));
  }

  /** Returns the names that a request may affect: a trusted principal chooses them itself. */
  public NamePatterns selectScope(Privilege privilege, NamePatterns requested) {
    return isTrusted() ? requested : getPatterns(privilege);
  }

  public boolean isPermitted(Privilege privilege, String resourceName) {
    return getPatterns(privilege).matchesName(resourceName);
  }

  /** Returns whether this principal has {@code privilege} on the cluster, or on every name. */
  public boolean isPermitted(Privilege privilege) {
    return getPatterns(privilege).matchesAllNames();
  }

  /** Throws {@link ErrorCode#PERMISSION_DENIED} unless {@link #isPermitted(Privilege, String)}. */
  public void checkPermission(Privilege privilege, String resourceName) {
    if (!isPermitted(privilege, resourceName)) {
      throw newDenial("lacks the permission " + Permission.formatText(privilege, resourceName));
    }
  }

  public void checkPermission(Privilege privilege) {
    checkPermission(privilege, NamePatterns.WILDCARD);
  }

  /** Throws unless this principal has {@code privilege} on at least one name. */
  public void checkAnyPermission(Privilege privilege) {
    if (getPatterns(privilege).isEmpty()) {
      throw newDenial("has no " + privilege.getLabel() + " permission");
    }
  }

  /** Returns a PERMISSION_DENIED error; {@code predicate} follows the credential's name. */
  public PomeloException newDenial(String predicate) {
    return new PomeloException(
        ErrorCode.PERMISSION_DENIED, "credential '" + name + "' " + predicate);
  }
}

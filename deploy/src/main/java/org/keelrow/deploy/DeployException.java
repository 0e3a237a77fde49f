package org.keelrow.deploy;

/** Something that the operator must put right, said in whole sentences. */
public final class DeployException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DeployException(String problem) {
    super(problem);
  }
}

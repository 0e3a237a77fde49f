# Every takeover revoked the operator's token, once it had been replaced

A model that tested 0.7.0 found it. After the manual's steps at both copies, the new token was refused after four switchovers of four.

**Cause.** Each copy knew only the token in its own file, and revoked every other when it began to serve.

**Fix.** The log has the whole hash of each operator's token, so either copy takes it. The copy that serves replaces its token as soon as the file is
deleted, and a token that is new to the log revokes all others. A copy that finds its own revoked writes another for its machine's tools, and that one
revokes none.

**Options that lost.** None was built.
- To give each copy a token that only that copy's next one revokes. A leaked token then works until its own copy serves again.
- To act only at a restart. A restart hands over to the standby, where the leaked token goes on working.
- To keep the secret in the log, so that both files are the same. Tokens are promised to be stored only as hashes.

**Cost.** A node looks for the file five times a second. A pair has two operator's tokens after a replacement. A crash between writing a copy's own
token and saving it makes that one revoke the others, which is the safe way to fail.

**Test.** `OldTokenFilesOnNetworkTest.anOperatorsTokenThatWasReplacedStaysSo`.

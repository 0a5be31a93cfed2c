package io.pomelo.cli.storage;

import picocli.CommandLine.Command;

/** Groups the commands for a data directory. */
@Command(
    name = "storage",
    description = "Inspect or recover a stopped node's data directory.",
    subcommands = {StorageVerifyCommand.class, StorageDiscardLogCommand.class})
public final class StorageCommand {}

package dev.coppice.cli.cluster;

import picocli.CommandLine.Command;

@Command(
    name = "cluster",
    description = "Start or stop a cluster of node processes on this machine.",
    footer = {"  coppice cluster start --data-dir data", "  coppice cluster stop --data-dir data"},
    subcommands = {ClusterStartCommand.class, ClusterStopCommand.class})
public final class ClusterCommand {}

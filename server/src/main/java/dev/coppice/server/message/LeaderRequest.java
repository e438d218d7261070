package dev.coppice.server.message;

/** A request that the leader of a group handles. */
public sealed interface LeaderRequest extends NodeMessage
    permits CellWriteMessage.QuorumProbe,
        CellWriteMessage.CellWrite,
        CellWriteMessage.CellWriteBatch,
        TokenMessage.TokenRefresh,
        CatalogMessage.RecordUpdate,
        FillMessage.FillRequest,
        FillMessage.FillPull,
        HandoffMessage.HandoffStage,
        HandoffMessage.HandoffChunk,
        HandoffMessage.HandoffActivate,
        HandoffMessage.HandoffRelease,
        HandoffMessage.HandoffInquiry,
        HandoffMessage.HandoffOffer,
        HandoffMessage.PointSampleRequest,
        HandoffMessage.StartRebuild,
        HandoffMessage.SubtreeSampleRequest,
        HandoffMessage.SubtreeTransferRequest,
        HandoffMessage.OverlapTransferRequest,
        HandoffMessage.QuerySampleUpdate,
        MembershipMessage.OperationOrder,
        MembershipMessage.NodeReport,
        MembershipMessage.IssueTicket,
        MembershipMessage.RedeemTicket,
        RepairMessage.RecoveryRequest,
        MembershipMessage.DirectoryRequest {
  long groupId();
}

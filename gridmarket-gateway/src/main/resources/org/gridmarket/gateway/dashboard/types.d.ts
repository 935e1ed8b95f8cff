// The fields of the HTTP API's responses that the dashboard reads. openapi.yaml describes them.

type Direction = "import" | "export";
type ServiceLevel = "gold" | "silver" | "bronze";
type Child = Node | string | false | undefined;

interface Caller {
  name: string;
  role: "operator" | "read_only" | "aggregator";
  permissions?: string[];
}
interface MarketIdentity {
  marketId: string;
  parentId?: string;
  kind: "gsp" | "substation" | "feeder";
}

interface Market extends MarketIdentity {
  quoting: boolean;
  cutOff: boolean;
  boundaryAgeMillis: number;
  deviceCount: number;
  liveOrderCount: number;
  queuedOrderCount: number;
  flowKw: number;
  importLimitKw: number;
  exportLimitKw: number;
  currentSlotOpen: boolean;
  pricePerMwh: number;
  peakLoadingPercent: number;
  assumedSlotCount: number;
  measurement?: { time: string; powerKw: number; importReductionKw: number; exportReductionKw: number; stale: boolean };
  change: ChangeStatus;
}

interface ChangeStatus {
  status: "pending" | "effective";
  excessKw: number;
  unreachableChildIds: string[];
  overload?: { direction: Direction; slotStart: string; excessKw: number };
}

interface Switch {
  status: "none" | "pending" | "reserved" | "returning";
  parentId?: string;
  newParentId?: string;
}

interface Limits extends ChangeStatus {
  requestedVersion: number;
  normalImportLimitKw: number;
  normalExportLimitKw: number;
  limits: Limit[];
  lowerLimitIds?: string[];
}

interface Limit {
  limitId: string;
  source: "operator" | "scenario" | "upgrade";
  direction: Direction;
  limitKw: number;
  start: string;
  end?: string;
}

interface MarketPage {
  matchCount: number;
  markets: Market[];
  unavailableShardIds: number[];
  unavailableMatchCount: number;
  unavailableMarkets: MarketIdentity[];
}

/** The prices are absent until the slot opens. */
interface PricedSlot {
  start: string;
  pricePerMwh?: number;
  energyPricePerMwh?: number;
  importRentPerMwh?: number;
  exportRentPerMwh?: number;
}

interface Flow {
  limitKw: number;
  allowanceKw: number;
  positionKw: number;
  queuedKw: number;
  curveKw: number[];
}

interface MarketSlot extends PricedSlot {
  baseLoadKw: number;
  importFlow: Flow;
  exportFlow: Flow;
}

interface MarketDetail extends Market {
  marginKw: number;
  shortfallPercent: Record<ServiceLevel, number>;
  money: {
    chargedGbp: number;
    paidToDevicesGbp: number;
    paidToSupplyGbp: number;
    networkRentGbp: number;
    releaseMarginGbp: number;
    supplySpreadGbp: number;
    unfundedPremiumGbp: number;
  };
  slots: MarketSlot[];
}

interface Device {
  deviceId: string;
  homeId: string;
  feederId: string;
  kind: string;
  maxImportKw: number;
  maxExportKw: number;
}

interface DevicePage {
  matchCount: number;
  devices: Device[];
}

interface DeviceDetail extends Device {
  removed: boolean;
  orders: Order[];
}

interface Order {
  orderId: string;
  status: string;
  side: "buy" | "sell";
  energyKwh: number;
  filledKwh: number;
  deadline: string;
  maxPowerKw: number;
  serviceLevel: ServiceLevel;
  limitPricePerMwh?: number;
  schedule: { amountGbp: number }[];
}

interface ExplainedSlot extends PricedSlot {
  bookedKw: number;
  constraint: string;
  bindingMarketId?: string;
}

interface Explanation extends Pick<EndedOrder, "shortfalls" | "changes"> {
  order: Order;
  queuedAheadCount: number;
  homeShortfallPercent: number;
  levelShortfallPercent: number;
  advanceLimitKwh: number;
  slots: ExplainedSlot[];
}

interface EndedOrder {
  order: Partial<Order> & { orderId: string; status: string; filledKwh: number; amountGbp?: number };
  homeShortfallPercent?: number;
  levelShortfallPercent?: number;
  shortfalls: {
    time: string;
    type: string;
    energyKwh?: number;
    cause?: string;
    bindingMarketId?: string;
    changeVersion?: number;
  }[];
  changes: {
    time: string;
    caller: string;
    reason: string;
    action: string;
    marketId: string;
    version: number;
    limitId?: string;
  }[];
}

interface Cluster {
  healthy: boolean;
  nodes: { nodeId: string; reachable: boolean }[];
  shards: { shardId: number; leaderNodeId?: string; marketCount: number; problems: string[] }[];
}

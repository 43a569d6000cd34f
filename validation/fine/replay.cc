// Replays a training step packet by packet, over ns-3's own TCP, IP and point-to-point links.
//
// Standard input, all separated by white space:
//   nodes links connections transfers tasks window_bytes
//   for each node:        1 if its ports are shared by weight, or else 0
//   for each link:        node node bits_per_second delay_ns
//   for each connection:  weight first_node hops link...
//   for each transfer:    messages (connection bytes)...
//   for each task:        transfer size steps followers follower...
// A task with transfer -1 computes for `size` seconds. Any other sends that share of each of the
// transfer's messages, `steps` times over. Task 0 starts first, and every other one when it has
// been named twice as the follower of a task that ended. The output is each task's end in seconds.

#include <ns3/core-module.h>
#include <ns3/internet-module.h>
#include <ns3/network-module.h>
#include <ns3/point-to-point-module.h>
#include <ns3/traffic-control-module.h>

#include <cmath>
#include <deque>
#include <iomanip>
#include <iostream>
#include <map>
#include <unordered_map>
#include <vector>

using namespace ns3;

namespace {

constexpr uint32_t kMtuBytes = 9000;
constexpr uint32_t kSegmentBytes = kMtuBytes - 40;
constexpr uint8_t kLowDelay = 0x10;
constexpr uint16_t kPort = 4791;
constexpr uint32_t kFirstAddress = 0x0a000000;  // Connection c runs from +2c to +2c+1.
constexpr uint32_t kFirstInterfaceAddress = 0x64000000;
const char* const kEndless = "10000000p";
const char* const kHandshakesEnd = "10ms";

// Forwards by destination address, so that each connection keeps its given path, and by the port of
// arrival, since a path may pass twice through a GPU that forwards.
class PathRouting : public Ipv4RoutingProtocol {
 public:
  void Add(uint32_t destination, Ptr<NetDevice> from, Ptr<NetDevice> onward) {
    next_[Key(destination, from)] = onward;
  }

  Ptr<Ipv4Route> RouteOutput(Ptr<Packet>, const Ipv4Header& header, Ptr<NetDevice>,
                             Socket::SocketErrno& error) override {
    error = Socket::ERROR_NOTERROR;
    return Route(header.GetDestination(), nullptr);
  }

  bool RouteInput(Ptr<const Packet> packet, const Ipv4Header& header, Ptr<const NetDevice> from,
                  UnicastForwardCallback forward, MulticastForwardCallback,
                  LocalDeliverCallback deliver, ErrorCallback) override {
    if (Ptr<Ipv4Route> route = Route(header.GetDestination(), from)) {
      forward(route, packet, header);
    } else {
      deliver(packet, header, ipv4_->GetInterfaceForDevice(from));
    }
    return true;
  }

  void SetIpv4(Ptr<Ipv4> ipv4) override { ipv4_ = PeekPointer(ipv4); }
  void NotifyInterfaceUp(uint32_t) override {}
  void NotifyInterfaceDown(uint32_t) override {}
  void NotifyAddAddress(uint32_t, Ipv4InterfaceAddress) override {}
  void NotifyRemoveAddress(uint32_t, Ipv4InterfaceAddress) override {}
  void PrintRoutingTable(Ptr<OutputStreamWrapper>, Time::Unit) const override {}

 private:
  static uint64_t Key(uint64_t destination, Ptr<const NetDevice> from) {
    return destination << 32 | (from ? from->GetIfIndex() + 1 : 0);
  }

  Ptr<Ipv4Route> Route(Ipv4Address destination, Ptr<const NetDevice> from) {
    auto onward = next_.find(Key(destination.Get(), from));
    if (onward == next_.end()) return nullptr;
    Ptr<Ipv4Route> route = Create<Ipv4Route>();
    route->SetDestination(destination);
    route->SetSource(Ipv4Address(destination.Get() ^ 1));
    route->SetGateway(Ipv4Address::GetAny());
    route->SetOutputDevice(onward->second);
    return route;
  }

  std::unordered_map<uint64_t, Ptr<NetDevice>> next_;
  Ipv4* ipv4_ = nullptr;
};

struct Connection {
  Ptr<Socket> sender;
  double weight;
  uint64_t unsent = 0, queued = 0, received = 0;
  std::deque<std::pair<uint64_t, int>> awaited;  // A message's last byte, and its task.
};

struct Task {
  int transfer, steps, waits_for = 2, in_flight = 0;
  double size, end_s = -1;
  std::vector<int> followers;
};

NodeContainer nodes;
std::vector<Ptr<PathRouting>> routing;
std::vector<bool> is_fair;
std::vector<NetDeviceContainer> links;
std::vector<Connection> connections;
std::vector<std::vector<std::pair<int, double>>> transfers;
std::vector<Task> tasks;

template <typename T = int>
T Read() {
  T value;
  NS_ABORT_MSG_UNLESS(std::cin >> value, "the input is cut short");
  return value;
}

void Advance(int index);

void Push(Connection* connection, Ptr<Socket> socket, uint32_t) {
  while (uint32_t bytes = std::min<uint64_t>(
             {connection->unsent, socket->GetTxAvailable(), 8 * kSegmentBytes})) {
    connection->unsent -= bytes;
    socket->Send(Create<Packet>(bytes));
  }
}

void Receive(Connection* connection, Ptr<Socket> socket) {
  while (Ptr<Packet> packet = socket->Recv()) connection->received += packet->GetSize();
  while (!connection->awaited.empty() && connection->awaited.front().first <= connection->received) {
    int index = connection->awaited.front().second;
    connection->awaited.pop_front();
    if (--tasks[index].in_flight == 0) Simulator::ScheduleNow(&Advance, index);
  }
}

void Accept(Ptr<Socket> socket, const Address& from) {
  uint32_t index = (InetSocketAddress::ConvertFrom(from).GetIpv4().Get() - kFirstAddress) / 2;
  socket->SetIpTos(kLowDelay);
  socket->SetRecvCallback(MakeBoundCallback(&Receive, &connections[index]));
}

// Runs a task's next step, or ends the task.
void Advance(int index) {
  Task& task = tasks[index];
  if (task.steps-- == 0) {
    task.end_s = (Simulator::Now() - Time(kHandshakesEnd)).GetSeconds();
    for (int follower : task.followers) {
      if (--tasks[follower].waits_for == 0) Simulator::ScheduleNow(&Advance, follower);
    }
  } else if (task.transfer < 0) {
    Simulator::Schedule(Seconds(task.size), &Advance, index);
  } else {
    for (auto [which, whole_bytes] : transfers[task.transfer]) {
      Connection& connection = connections[which];
      uint64_t bytes = std::ceil(whole_bytes * task.size);
      connection.unsent += bytes;
      connection.awaited.emplace_back(connection.queued += bytes, index);
      task.in_flight++;
      Push(&connection, connection.sender, 0);
    }
  }
}

// As on an RDMA fabric, no packet is dropped, and a window bounds what a connection has in flight.
void Configure(uint32_t window_bytes) {
  Config::SetDefault("ns3::TcpL4Protocol::SocketType", TypeIdValue(TcpNewReno::GetTypeId()));
  Config::SetDefault("ns3::TcpSocket::SegmentSize", UintegerValue(kSegmentBytes));
  Config::SetDefault("ns3::TcpSocket::InitialCwnd", UintegerValue(window_bytes / kSegmentBytes));
  Config::SetDefault("ns3::TcpSocket::RcvBufSize", UintegerValue(window_bytes));
  Config::SetDefault("ns3::TcpSocket::SndBufSize", UintegerValue(2 * window_bytes));
  Config::SetDefault("ns3::TcpSocket::DelAckCount", UintegerValue(1));
  Config::SetDefault("ns3::TcpSocketBase::Timestamp", BooleanValue(false));
  Config::SetDefault("ns3::TcpSocketBase::Sack", BooleanValue(false));
}

void ReadNodes(int count) {
  nodes.Create(count);
  InternetStackHelper stack;
  stack.SetIpv6StackInstall(false);
  stack.Install(nodes);
  for (int node = 0; node < count; node++) {
    is_fair.push_back(Read());
    routing.push_back(CreateObject<PathRouting>());
    nodes.Get(node)->GetObject<Ipv4>()->SetRoutingProtocol(routing.back());
    Ptr<Socket> listener = Socket::CreateSocket(nodes.Get(node), TcpSocketFactory::GetTypeId());
    listener->Bind(InetSocketAddress(Ipv4Address::GetAny(), kPort));
    listener->Listen();
    listener->SetAcceptCallback(MakeNullCallback<bool, Ptr<Socket>, const Address&>(),
                                MakeCallback(&Accept));
  }
}

// Self-clocked fair queueing between connections, with acknowledgements ahead of data.
class FairQueueDisc : public QueueDisc {
 public:
  FairQueueDisc() : QueueDisc(QueueDiscSizePolicy::NO_LIMITS) {}

 private:
  struct Lane {
    Ptr<InternalQueue> queue;
    double finish = 0;
  };

  bool DoEnqueue(Ptr<QueueDiscItem> item) override {
    uint32_t end = StaticCast<Ipv4QueueDiscItem>(item)->GetHeader().GetSource().Get() - kFirstAddress;
    bool is_data = end % 2 == 0;
    Lane& lane = lanes_[is_data ? end : 1];
    if (!lane.queue) {
      lane.queue = CreateObject<DropTailQueue<QueueDiscItem>>();
      lane.queue->SetMaxSize(QueueSize(kEndless));
      AddInternalQueue(lane.queue);
    }
    if (is_data) {
      lane.finish = std::max(clock_, lane.finish) + item->GetSize() / connections[end / 2].weight;
    }
    turns_.emplace(lane.finish, &lane);
    return lane.queue->Enqueue(item);
  }

  Ptr<QueueDiscItem> DoDequeue() override {
    if (turns_.empty()) return nullptr;
    auto [finish, lane] = *turns_.begin();
    turns_.erase(turns_.begin());
    clock_ = std::max(clock_, finish);
    return lane->queue->Dequeue();
  }

  bool CheckConfig() override { return true; }
  void InitializeParams() override {}

  std::unordered_map<uint32_t, Lane> lanes_;
  std::multimap<double, Lane*> turns_;
  double clock_ = 0;
};

// A port that is not fair is first in, first out, with acknowledgements ahead of data.
void InstallQueue(Ptr<NetDevice> device) {
  Ptr<QueueDisc> queue = CreateObject<FairQueueDisc>();
  if (!is_fair[device->GetNode()->GetId()]) {
    queue = CreateObjectWithAttributes<PfifoFastQueueDisc>("MaxSize", StringValue(kEndless));
  }
  device->GetNode()->GetObject<TrafficControlLayer>()->SetRootQueueDiscOnDevice(device, queue);
}

void ReadLink() {
  int a = Read(), b = Read();
  PointToPointHelper helper;
  helper.SetDeviceAttribute("Mtu", UintegerValue(kMtuBytes));
  helper.SetDeviceAttribute("DataRate", DataRateValue(DataRate(Read<uint64_t>())));
  helper.SetChannelAttribute("Delay", TimeValue(NanoSeconds(Read())));
  helper.SetQueue("ns3::DropTailQueue", "MaxSize", StringValue("1p"));
  links.push_back(helper.Install(nodes.Get(a), nodes.Get(b)));
  for (int end = 0; end < 2; end++) {
    Ptr<NetDevice> device = links.back().Get(end);
    InstallQueue(device);
    Ptr<Ipv4> ipv4 = device->GetNode()->GetObject<Ipv4>();
    uint32_t interface = ipv4->AddInterface(device);
    Ipv4Address address(kFirstInterfaceAddress + 4 * links.size() + 1 + end);
    ipv4->AddAddress(interface, Ipv4InterfaceAddress(address, Ipv4Mask("/30")));
    ipv4->SetUp(interface);
  }
}

void Connect(Connection* connection, uint32_t destination) {
  connection->sender->Connect(InetSocketAddress(Ipv4Address(destination), kPort));
}

void ReadConnection(uint32_t index) {
  Connection* connection = &connections[index];
  connection->weight = Read<double>();
  uint32_t source = kFirstAddress + 2 * index, node = Read();
  connection->sender = Socket::CreateSocket(nodes.Get(node), TcpSocketFactory::GetTypeId());
  connection->sender->SetSendCallback(MakeBoundCallback(&Push, connection));
  Ptr<NetDevice> arrival;
  for (int hops = Read(); hops > 0; hops--) {
    NetDeviceContainer& link = links[Read()];
    int near = link.Get(0)->GetNode()->GetId() == node ? 0 : 1;
    NS_ABORT_MSG_UNLESS(link.Get(near)->GetNode()->GetId() == node, "a path has a gap");
    routing[node]->Add(source + 1, arrival, link.Get(near));
    if (arrival) routing[node]->Add(source, link.Get(near), arrival);
    arrival = link.Get(1 - near);
    node = arrival->GetNode()->GetId();
  }
  routing[node]->Add(source, nullptr, arrival);
  Simulator::ScheduleNow(&Connect, connection, source + 1);
}

}  // namespace

int main() {
  Time::SetResolution(Time::PS);
  int node_count = Read(), link_count = Read();
  connections.resize(Read());
  transfers.resize(Read());
  tasks.resize(Read());
  Configure(Read());
  ReadNodes(node_count);
  while (link_count--) ReadLink();
  for (uint32_t index = 0; index < connections.size(); index++) ReadConnection(index);
  for (auto& messages : transfers) {
    messages.resize(Read());
    for (auto& message : messages) message = {Read(), Read<double>()};
  }
  for (Task& task : tasks) {
    task.transfer = Read();
    task.size = Read<double>();
    task.steps = Read();
    task.followers.resize(Read());
    for (int& follower : task.followers) follower = Read();
  }
  Simulator::Schedule(Time(kHandshakesEnd), &Advance, 0);
  Simulator::Run();
  for (const Task& task : tasks) {
    NS_ABORT_MSG_IF(task.end_s < 0, "a task never ended");
    std::cout << std::setprecision(12) << task.end_s << "\n";
  }
  std::cout.flush();
  std::_Exit(0);  // Taking 100,000 sockets apart would take longer than the run.
}

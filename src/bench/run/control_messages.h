// What a gateway or a host and the run tell each other, over one TCP connection. Only data travels
// on it: the scenario one way, and verdicts or process statistics the other.
#pragma once

#include <mutex>
#include <variant>

#include "bench/load/simulated_gateway.h"
#include "bench/report/process_stats.h"
#include "runtime/descriptor.h"
#include "runtime/network/address.h"

namespace freezeframe::bench {

struct Join {
  std::uint32_t gateway = 0;
  bool standby = false;
  bool has_hops = false;  // From its former process.
};

struct Welcome {
  Scenario scenario;
  std::vector<SensorId> ids;
  std::string dataset;
  std::vector<std::vector<Hop>> hops;  // As in `Fleet::hops_of`.
};

struct AskTime {
  Uptime sent;
};

struct TellTime {
  Uptime asked;
  Instant now;
};

struct Ready {};

struct Start {
  Instant origin;
};

struct VerdictReport {
  SimulatedGateway::News news;
  std::uint64_t pending = 0;     // Records offered that have no verdict yet.
  std::uint64_t unreported = 0;  // See `GatewayFigures`. A guess, should this report be the last.
  std::uint64_t unreported_before = 0;  // As counted, by the gateway's former processes.
  bool writing = false;                 // Rather than standing by.
  bool full = false;
  Duration behind{};
  Duration frozen_for{};  // For so long before `now`, no thread of the process ran.
  Elapsed now{};
  Duration clock_error_bound{};
  bool last = false;
};

struct Enlist {};

// From this a host works out which processes are its own.
struct Assignment {
  Scenario scenario;
  std::string cluster;
  std::vector<std::string> addresses;  // Of all the hosts.
  std::uint16_t first_port = 0;        // Node N listens at this plus N.
  std::uint32_t host = 0;
};

using Note = std::variant<Join, Welcome, AskTime, TellTime, Ready, Start, VerdictReport, Enlist,
                          Assignment, ProcessStats>;

constexpr Duration report_period = 10ms;
constexpr Duration remote_report_period = 50ms;  // For a gateway that somebody else has started.

// Sensors run this long past the end, so that the last reads see the same load as the rest.
constexpr Duration run_on = 100ms;

// Any thread may send, and one may receive. Both block.
class Line {
 public:
  explicit Line(Descriptor socket);

  // Tries until somebody listens or `patience` runs out.
  static Result<std::unique_ptr<Line>> dial(const Address& address, Duration patience);

  Result<> send(const Note& note, bool compress = false);
  Result<Note> receive();

  // Makes `receive` fail, on whichever thread.
  void hang_up();

 private:
  Result<> read_fully(std::span<std::uint8_t> into);

  Descriptor socket_;
  std::mutex sending_;
  Bytes outgoing_;
  Bytes incoming_;
  Bytes plain_outgoing_;
  Bytes plain_incoming_;
};

}  // namespace freezeframe::bench

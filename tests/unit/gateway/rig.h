// Gateways and real nodes on one thread, in simulated time. Every message takes one tick.
#pragma once

#include <deque>

#include "gateway/gateway_core.h"
#include "node/node.h"
#include "support/manual_workers.h"
#include "support/memory_disk.h"

namespace freezeframe::gateway {

class Rig;

// One process. While it is paused, what is sent to it waits.
struct Seat : Network {
  Seat(Rig& owner, Peer self) : rig(owner), peer(self) {}
  void send(Peer to, const Message& message) override;
  Now now() const;

  Rig& rig;
  Peer peer;
  MemoryDisk disk;
  ManualWorkers workers;
  std::unique_ptr<Machine> machine;
  std::deque<std::pair<Peer, Message>> inbox;
  Uptime due = long_ago;
  bool paused = false;
  bool stalled = false;  // Its workers, and so its syncs.
  bool deaf = false;     // What is sent to it is lost.
  bool mute = false;     // What it sends is lost.
  std::optional<GroupId> cut_off_from;
  std::function<void(Message&)> hears;  // It may change what is sent to this process.
  Duration clock_error{};
  Duration uptime_offset{};
  Duration hop{};      // What it sends or is sent takes this much longer.
  Duration held_up{};  // Between reading its clock and reading its messages.
};

struct Reading {
  SensorId sensor{};
  std::uint64_t seq = 0;
  std::optional<Instant> time;
  double value = 0;
  std::vector<Token> causes;
  std::uint32_t flags = 0;
  std::uint32_t session = 1;
};

struct Answer {
  Verdict verdict = Verdict::saved;
  Stamp stamp;
  std::uint32_t flags = 0;
  bool repeat = false;
  std::string why;
};

// A gateway, with the source that feeds it and the verdicts that it has given.
class Station final : public Source {
 public:
  Station(Rig& rig, Seat& seat, GatewayOptions options);

  // The reading arrives now. Gives its ticket.
  std::uint64_t send(Reading reading);

  // Runs the rig until the ticket has its verdict.
  Answer answer(std::uint64_t ticket);
  Answer write(Reading reading) { return answer(send(std::move(reading))); }

  std::size_t count(Verdict verdict) const;
  Core& core() { return static_cast<Core&>(*seat.machine); }
  void kill() {
    seat.machine.reset();
    seat.workers.clear();
  }
  void stop();  // Cleanly: its spool takes what has no verdict.
  Progress poll(Instant now, Intake& intake) override;

  Seat& seat;
  std::map<std::uint64_t, Answer> answers;  // By ticket.
  std::map<Key, std::vector<std::pair<Verdict, Stamp>>> by_key;
  bool shares_tickets = false;  // Then only `by_key` is filled.
  bool tells_waits = false;     // Otherwise a reading comes when it is offered.
  std::vector<Event> events;
  std::map<Key, Verdict> recovered;  // From an earlier run's spool.
  bool hears_catalog = true;
  bool wants_catalog = false;
  std::size_t per_poll = SIZE_MAX;  // It offers no more at a time.

 private:
  Rig& rig_;
  std::deque<std::pair<Instant, Reading>> arrived_;
  std::uint64_t sent_ = 1;  // Ticket 0 is of what a spool recovers.
};

class Rig {
 public:
  static constexpr Duration tick = 50us;

  struct Plan {
    std::uint32_t groups = 1;  // Group g is on nodes 3g to 3g + 2.
    bool archive = false;
    Duration lateness = 2ms;
    std::optional<Duration> retention;
    HistoryShape shape;
    Instant start{std::chrono::sys_days{std::chrono::year{2030} / 1 / 1} + 12h};
    std::vector<Hold> holds;
    std::optional<Duration> slow;  // The lateness of a second class, which has the last group.
  };

  explicit Rig(const Plan& plan);

  // With one float64 channel, unless given a layout.
  SensorId add_sensor(std::uint32_t group, Timing timing = {}, const Layout& layout = {Field{}});
  void move_sensor(SensorId sensor, std::uint32_t group);

  // It takes on these sensors. Unless told otherwise, this returns once it is ready.
  Station& add_gateway(const std::vector<SensorId>& sensors,
                       GatewayOptions options = {.slot = "north"}, bool wait = true);

  // For a client that is no gateway. The caller gives it a machine.
  Seat& add_seat();

  void run_for(Duration span);
  bool run_until(const std::function<bool()>& done, Duration limit = 5s);

  // Runs a millisecond at a time, calling `each` at the start of each with a rising number.
  void run_rounds(int rounds, const std::function<void(std::uint64_t)>& each);

  Instant now() const { return now_; }
  Seat& node(std::uint32_t id) { return seats_.at(id); }
  void pause_group(std::uint32_t group, bool paused);
  Instant frontier(std::uint32_t group = 0);
  Token token(const Reading& reading) const;
  CatalogPtr catalog() const { return std::make_shared<Catalog>(catalog_); }

  // What a replica holds, by stamp.
  Records stored(std::uint32_t group = 0);
  std::optional<Verdict> verdict_in_group(const Key& key, std::uint32_t group = 0);
  std::size_t lookups() const { return carried<AskVerdicts>(); }

  // How many of these have been sent.
  template <class Kind>
  std::size_t carried() const {
    return carried_.at(KeyMessage{Kind{}}.index());
  }
  std::function<bool(const KeyMessage&)> loses;
  Duration hop{};  // If set, every message takes this long.

  void carry(Peer from, Peer to, const Message& message);

  // These apply to gateways added later.
  Duration gateway_clock_error{};
  Duration gateway_uptime_offset{};
  CatalogPtr first_catalog;  // Otherwise they start with the latest.
  MemoryDisk* spool = nullptr;
  bool on_demand = false;  // Otherwise batches are cut as if somebody always waited.

 private:
  struct Flight {
    Peer from{};
    Peer to{};
    Message message;
    std::uint64_t number = 0;
  };

  Dataset& dataset() { return catalog_.datasets["live"]; }
  std::vector<Flight> take_arrived();  // In the order in which they were sent.
  void step();

  Instant now_;
  Catalog catalog_;
  std::deque<Station> stations_;
  std::deque<Seat> seats_;
  std::map<Peer, Seat*> seat_of_;
  std::multimap<Instant, Flight> in_flight_;  // By when each arrives.
  std::uint64_t flights_ = 0;
  std::uint64_t round_ = 0;
  std::array<std::size_t, std::variant_size_v<KeyMessage>> carried_{};
};

}  // namespace freezeframe::gateway

#include "bench/parts.h"

#include <csignal>
#include <future>
#include <thread>

#include "bench/cpu_time.h"
#include "bench/faulty_disk.h"
#include "bench/faulty_link.h"
#include "bench/testimony.h"
#include "runtime/local_cluster.h"
#include "runtime/run_node.h"

namespace freezeframe::bench {
namespace {

constexpr Duration patience = 2min;
constexpr Duration testimony_period = 10ms;
constexpr Duration time_check_period = 50ms;

// Long enough for a batch or two to be written and never synced.
constexpr Duration brownout = 3ms;

void await_power_loss(Switches& switches, FaultyDisk& disk) {
  sigset_t all;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
  while (::sem_wait(&switches.power_fails) != 0) continue;
  disk.stall_syncs();
  std::this_thread::sleep_for(brownout);
  const auto dark = disk.lose_power(Dice(random_seed()));
  ::kill(::getpid(), SIGKILL);
}

Hooks link_and_clock_hooks(const Switchboard& board, ProcessIndex process,
                           std::optional<NodeId> node) {
  Switches& switches = board[process];
  Hooks hooks{.network = [&switches, node] { return make_faulty_link(switches, node); },
              .cpu = switches.cpu};
  if (board.needs().clock) {
    hooks.wall_clock = [&switches](Instant now) {
      return now + Duration{switches.clock_offset_ns};
    };
  }
  return hooks;
}

template <class Expected>
Result<Expected> expect(Line& line) {
  Note note = TRY(line.receive());
  if (auto* expected = std::get_if<Expected>(&note)) return std::move(*expected);
  return fail(ErrorCode::invalid, "the benchmark sent something out of turn");
}

// One gateway process's side of its connection to the conductor.
class Witness {
 public:
  explicit Witness(std::unique_ptr<Line> line) : line_(std::move(line)) {}
  ~Witness() { line_->hang_up(); }

  const TrueClock& clock() const { return clock_; }

  Result<Welcome> join(const GatewayPart& part) {
    TRY(line_->send(Join{part.gateway, part.standby}));
    Welcome welcome = TRY(expect<Welcome>(*line_));
    if (part.switchboard.empty()) TRY(learn_the_time());
    listener_ = std::jthread([this] { listen(); });
    return welcome;
  }

  Result<Instant> await_start() {
    TRY(line_->send(Ready{}));
    return start_.get_future().get();
  }

  // Only a sleep that overran while no other thread worked is a freeze. A gateway that is too busy
  // to answer has no excuse.
  void rest() {
    const Uptime start = steady_now();
    const Duration worked = cpu_time_of(CLOCK_PROCESS_CPUTIME_ID);
    std::this_thread::sleep_for(testimony_period);
    const bool idle = cpu_time_of(CLOCK_PROCESS_CPUTIME_ID) - worked < 4 * testimony_period;
    if (idle) frozen_for_ = steady_now() - start;
  }

  Result<> testify(SimulatedGateway& gateway, Instant origin, bool last) {
    const GatewayStatus status = gateway.gateway().status();
    const Elapsed now = clock_.now() - origin;
    return line_->send(Testimony{.news = gateway.take_news(),
                                 .pending = status.pending,
                                 .writing = status.groups_writing > 0,
                                 .full = status.buffered_bytes >= GatewayOptions{}.buffer_bytes,
                                 .behind = gateway.behind(),
                                 .frozen_for = std::exchange(frozen_for_, {}),
                                 .now = now,
                                 .clock_error_bound = clock_error_bound_,
                                 .last = last});
  }

 private:
  Result<> learn_the_time() {
    constexpr int first_samples = 64;
    for (int sample = 0; sample < first_samples; ++sample) {
      TRY(line_->send(AskTime{steady_now()}));
      observe(TRY(expect<TellTime>(*line_)));
    }
    clock_.settle();
    timekeeper_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested() && line_->send(AskTime{steady_now()})) {
        std::this_thread::sleep_for(time_check_period);
      }
    });
    return {};
  }

  void observe(const TellTime& told) {
    clock_.observe(told.asked, told.now, steady_now());
    clock_error_bound_ = clock_.error_bound();
  }

  void listen() {
    bool started = false;
    Result<Note> note;
    while ((note = line_->receive())) {
      if (const auto* told = std::get_if<TellTime>(&*note)) observe(*told);
      const auto* start = std::get_if<Start>(&*note);
      if (start != nullptr && !std::exchange(started, true)) start_.set_value(start->origin);
    }
    if (!started) start_.set_value(fail(note.error()));
  }

  std::unique_ptr<Line> line_;
  TrueClock clock_;
  std::atomic<Duration> clock_error_bound_{};
  std::promise<Result<Instant>> start_;
  Duration frozen_for_{};
  std::jthread listener_;
  std::jthread timekeeper_;
};

// Testifies until every record has been offered and has its verdict. The conductor hangs up on a
// gateway that is not done when it stops waiting.
Result<> serve(Witness& witness, SimulatedGateway& gateway, Instant origin) {
  while (!gateway.exhausted() || gateway.gateway().status().pending > 0) {
    witness.rest();
    TRY(witness.testify(gateway, origin, false));
    if (const GatewayStatus status = gateway.gateway().status(); status.stopped) {
      return fail(status.trouble.value_or(Error{ErrorCode::failed, "the gateway has stopped"}));
    }
  }
  TRY(witness.testify(gateway, origin, true));
  return gateway.gateway().finish();
}

}  // namespace

Result<> run_bench_node(const std::string& cluster_file, NodeId node,
                        const std::filesystem::path& switchboard) {
  const ClusterFile cluster = TRY(read_cluster_file(cluster_file));
  const std::filesystem::path folder = data_folder_of(cluster, node);
  const Switchboard board = TRY(Switchboard::open(switchboard));
  Hooks hooks = link_and_clock_hooks(board, raw(node), node);
  if (board.needs().disk) {
    hooks.disk = [&](std::unique_ptr<Disk> real) {
      Switches& switches = board[raw(node)];
      const bool mortal = board.needs().power;
      auto disk = std::make_unique<FaultyDisk>(std::move(real), folder, switches, mortal);
      if (mortal) std::thread(await_power_loss, std::ref(switches), std::ref(*disk)).detach();
      return disk;
    };
  }
  return run_node(cluster, node, folder, hooks);
}

Result<> run_bench_gateway(const GatewayPart& part) {
  Witness witness(TRY(Line::dial(part.conductor, patience)));
  const Welcome welcome = TRY(witness.join(part));
  const Fleet fleet(welcome.scenario);

  std::optional<Switchboard> board;
  Hooks hooks;
  if (part.switchboard.empty()) {
    // In the field a time service would keep the gateway's clock true.
    hooks.wall_clock = [&witness](Instant /*own*/) { return witness.clock().now(); };
  } else {
    board = TRY(Switchboard::open(part.switchboard));
    hooks = link_and_clock_hooks(*board, part.process, std::nullopt);
  }
  const GatewayOptions options{.dataset = welcome.dataset,
                               .standby = fleet.scenario().cluster.standby,
                               .patience = 24h,
                               .hooks = &hooks};
  std::optional<Roll> roll;
  // A gateway that restarts while the directory is down keeps trying, as its supervisor would.
  Result<std::unique_ptr<SimulatedGateway>> opened;
  const Uptime deadline = steady_now() + patience;
  do {
    opened = SimulatedGateway::open(part.cluster_file, options, fleet, welcome.ids, part.gateway,
                                    witness.clock());
  } while (!opened && opened.error().code == ErrorCode::unavailable && steady_now() < deadline);
  const std::unique_ptr<SimulatedGateway> gateway = TRY(std::move(opened));
  roll.emplace(welcome.ids, TRY(witness.await_start()));
  TRY(gateway->start(*roll, fleet.scenario().end() + run_on));
  return serve(witness, *gateway, roll->origin());
}

}  // namespace freezeframe::bench

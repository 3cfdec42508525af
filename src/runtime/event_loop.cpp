#include "runtime/event_loop.h"

#include "runtime/clock.h"
#include "runtime/lock_watch.h"
#include "runtime/monitoring/event_ring.h"
#include "runtime/monitoring/monitoring_pages.h"
#include "runtime/network/socket.h"
#include "runtime/network/transport.h"
#include "runtime/scheduling.h"
#include "runtime/threads.h"
#include "runtime/timing.h"
#include "runtime/worker_threads.h"

namespace freezeframe {

using namespace runtime;

namespace {

// Turns in a row, for inline jobs and messages to ourselves, before the sockets get theirs.
constexpr int local_rounds_max = 3;

}  // namespace

class EventLoop::State final : public Network {
 public:
  State(const ClusterFile& cluster, LoopOptions options, std::unique_ptr<Poller> new_poller,
        std::unique_ptr<TlsContext> tls)
      : hooks(std::move(options.hooks)),
        must_be_heard(options.must_be_heard),
        poller(std::move(new_poller)),
        workers(mailbox, options.disk_in_memory, options.must_be_heard),
        errands(mailbox, false),
        endpoint(cluster, options.node, std::move(tls), *poller, errands,
                 [this](Peer from, Message&& message) {
                   if (ring) ring->add(EventRing::Step::received, now().wall, from, message);
                   // P10. A replica that was paused within this turn must learn of that first.
                   if (steady_now() > now_.steady + timing::pause_suspected) now_ = now();
                   machine_->on_message(from, std::move(message), now_);
                 }),
        transport(endpoint,
                  [this](std::string_view request) {
                    return answer_monitoring_request(request, monitoring, endpoint);
                  }),
        interposer(hooks.network ? hooks.network() : nullptr) {
    if (interposer) interposer->network = this;
  }

  void send(Peer to, const Message& message) override {
    if (ring) ring->add(EventRing::Step::sent, now().wall, to, message);
    transport.send(to, message);
  }

  Inflow inflow(Peer from) const override { return transport.inflow(from); }

  Now now() const {
    const Now real = real_now();
    return hooks.wall_clock ? Now{hooks.wall_clock(real.wall), real.steady} : real;
  }

  void give_thread(Machine* machine) {
    std::call_once(thread_told, [&] { machine_for_thread.set_value(machine); });
  }

  void run(Machine& machine) {
    LivePriority priority(hooks.cpu, must_be_heard);
    if (must_be_heard && priority.held() && LockWatch::allowed) lock_watch_.emplace();
    if (interposer) interposer->machine = &machine;
    machine_ = interposer ? interposer.get() : &machine;
    Uptime due = long_ago;
    while (!stopping) {
      const Uptime woke = take_input(due);
      due = take_turns();
      transport.flush();
      if (ring) ring->add({.time = now().wall, .step = EventRing::Step::flushed});
      due = std::min({due, workers.stand_in(now_.steady), errands.stand_in(now_.steady)});
      priority.set_needed(machine.on_live_path());
      priority.review(woke);
      endpoint.has_live_priority = priority.held();
      if (!must_be_heard) due = std::min(due, workers.lend_priority(now_.steady, priority.held()));
    }
    lock_watch_.reset();
    workers.stop();
    errands.stop();
  }

  Hooks hooks;
  bool must_be_heard;
  Monitoring monitoring;
  Mailbox mailbox;
  std::unique_ptr<Poller> poller;
  WorkerThreads workers;
  WorkerThreads errands;  // The endpoint's own, so that no revocation waits behind a stalled disk.
  Endpoint endpoint;
  Transport transport;
  std::unique_ptr<Interposer> interposer;
  std::unique_ptr<EventRing> ring;            // Usually null.
  std::promise<Machine*> machine_for_thread;  // Null dismisses it.
  std::once_flag thread_told;
  std::jthread thread;
  bool stopping = false;
  std::optional<NodeId> sleeps_until_heard;

 private:
  void read_clock() {
    now_ = now();
    endpoint.now = now_.steady;
  }

  bool has_local_work() const {
    return workers.has_inline_jobs() || transport.has_messages_to_self() || !endpoint.lost.empty();
  }

  void wait(Uptime until) {
    const std::optional<NodeId> node = std::exchange(sleeps_until_heard, std::nullopt);
    const Descriptor* socket =
        node ? transport.sole_socket_to_watch(*node, mailbox.bell()) : nullptr;
    if (socket == nullptr) return poller->wait(mailbox.fall_asleep() ? until : long_ago);
    mailbox.silence_bell();
    poller->wait_for_either(*socket, mailbox.bell(), mailbox.fall_asleep() ? until : long_ago);
  }

  // Returns when the wait ended.
  Uptime wait_and_dispatch(Uptime until) {
    if (lock_watch_) lock_watch_->end_turn();
    wait(until);
    if (lock_watch_) lock_watch_->begin_turn();
    mailbox.wake_up();
    read_clock();
    const Uptime woke = now_.steady;
    if (ring)
      ring->add({now_.wall,
                 until == long_ago ? now_.wall : now_.wall + (std::min(until, woke + 1h) - woke)});
    poller->dispatch(woke);
    mailbox.run_tasks();
    read_clock();
    return woke;
  }

  // A machine judges its peers by the clock, so it must first see all that came before that time.
  // Returns when the wait ended.
  Uptime take_input(Uptime due) {
    const Uptime began = now_.steady;
    const Uptime woke = wait_and_dispatch(has_local_work() ? long_ago : due);
    if (now_.steady - std::min(woke, std::max(due, began)) > timing::pause_suspected) {
      wait_and_dispatch(long_ago);
    }
    return woke;
  }

  void do_local_work() {
    transport.deliver_messages_to_self();
    if (!endpoint.lost.empty()) {
      for (const Peer peer : std::exchange(endpoint.lost, {})) machine_->on_disconnect(peer, now_);
    }
    if (workers.has_inline_jobs()) run_inline_jobs();
  }

  void run_inline_jobs() {
    if (workers.inline_jobs_block()) transport.flush();
    workers.run_inline_jobs();
    if (workers.inline_jobs_block()) wait_and_dispatch(long_ago);
    workers.finish_inline_jobs();
  }

  Uptime take_turns() {
    for (int round = 1;; ++round) {
      do_local_work();
      const Uptime due = machine_->on_turn(now_);
      if (!has_local_work() || round == local_rounds_max) return due;
      sleeps_until_heard.reset();
    }
  }

  std::optional<LockWatch> lock_watch_;
  Machine* machine_ = nullptr;
  Now now_ = now();
};

Result<std::unique_ptr<EventLoop>> EventLoop::create(const ClusterFile& cluster,
                                                     LoopOptions options) {
  allow_many_descriptors();
  std::unique_ptr<TlsContext> tls;
  if (cluster.uses_tls()) {
    const Identity needed = options.node ? Identity::of(*options.node) : Identity{options.role};
    tls = TRY(TlsContext::create(cluster, needed));
  }
  std::unique_ptr<Poller> poller = TRY(Poller::create());
  auto ring = TRY(EventRing::open(options.node ? name_of(*options.node, '-')
                                               : std::string(name_of(options.role))));
  auto state =
      std::make_unique<State>(cluster, std::move(options), std::move(poller), std::move(tls));
  state->ring = std::move(ring);
  const Descriptor& bell = state->mailbox.bell();
  if (!bell) return fail_errno("create", "an event descriptor");
  TRY(state->poller->watch(bell.get(), EPOLLIN | EPOLLET, [](std::uint32_t) {}));
  // It is started here, where its lack can be reported.
  state->thread = TRY(
      start_thread([own = state.get(), given = state->machine_for_thread.get_future()]() mutable {
        if (Machine* machine = given.get()) own->run(*machine);
      }));
  return std::unique_ptr<EventLoop>(new EventLoop(std::move(state)));
}

EventLoop::EventLoop(std::unique_ptr<State> state) : state_(std::move(state)) {}

EventLoop::~EventLoop() { stop(); }

void EventLoop::run(Machine& machine) {
  state_->give_thread(nullptr);
  if (state_->thread.joinable()) state_->thread.join();  // It may have been stopped already.
  state_->run(machine);
}

void EventLoop::start(Machine& machine) { state_->give_thread(&machine); }

void EventLoop::stop() {
  post([this] { state_->stopping = true; });
  state_->give_thread(nullptr);
  std::jthread& thread = state_->thread;
  if (thread.joinable() && thread.get_id() != std::this_thread::get_id()) thread.join();
}

Network& EventLoop::network() {
  if (state_->interposer) return *state_->interposer;
  return *state_;
}

Workers& EventLoop::workers() { return state_->workers; }

Result<> EventLoop::watch(int fd, Interest interest, std::function<void()> ready) {
  return state_->poller->watch(fd, interest == Interest::readable ? EPOLLIN : EPOLLOUT,
                               [ready = std::move(ready)](std::uint32_t) { ready(); });
}

void EventLoop::unwatch(int fd) { state_->poller->unwatch(fd); }

void EventLoop::at(Uptime when, std::function<void()> due) {
  state_->poller->at(when, std::move(due));
}

void EventLoop::sleep_until_heard(NodeId node) { state_->sleeps_until_heard = node; }

void EventLoop::dial_ahead(const std::set<NodeId>& nodes) { state_->transport.dial_ahead(nodes); }

void EventLoop::monitor(Monitoring monitoring) { state_->monitoring = std::move(monitoring); }

Result<> EventLoop::listen(const Address& address) { return state_->transport.listen(address); }

std::optional<int> EventLoop::process_of(NodeId node) const {
  return state_->transport.process_of(node);
}

const ClusterFile& EventLoop::reread_cluster() {
  state_->endpoint.refresh_cluster();
  return state_->endpoint.cluster();
}

std::vector<std::string> EventLoop::warnings() {
  std::vector<std::string> all = state_->endpoint.warnings();
  state_->transport.listener().warn_of_expiring_writers(all);
  return all;
}

Now EventLoop::now() const { return state_->now(); }

void EventLoop::post(std::function<void()> task) { state_->mailbox.post(std::move(task)); }

void EventLoop::wake() { state_->mailbox.wake(); }

Error EventLoop::explain(Error error) const {
  return state_->endpoint.refusals.explain(std::move(error));
}

}  // namespace freezeframe

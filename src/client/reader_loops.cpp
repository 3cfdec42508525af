#include "client/reader_loops.h"

#include "base/fail.h"
#include "client/timing.h"
#include "reader/router.h"
#include "runtime/clock.h"
#include "runtime/threads.h"
#include "wire/message.h"

namespace freezeframe::reads {

// One loop and its Router, with an inbox that other threads fill.
class ReaderLoops::Shard final : public Machine {
 public:
  explicit Shard(std::unique_ptr<EventLoop> loop, Nodes collectors = {})
      : loop_(std::move(loop)), router_(loop_->network(), std::move(collectors), random_seed()) {
    loop_->start(*this);
  }

  EventLoop& loop() { return *loop_; }

  void give(std::vector<Asker::Task> tasks) {
    {
      const std::lock_guard lock(mutex_);
      inbox_.insert(inbox_.end(), std::move_iterator(tasks.begin()),
                    std::move_iterator(tasks.end()));
    }
    loop_->wake();
  }

  // Once the loop has stopped. Returns whether the inbox held anything.
  bool abandon() {
    const bool any = empty_inbox();
    router_.abandon({ErrorCode::unavailable, "the reader was closed"});
    return any;
  }

  void on_message(Peer from, Message&& message, Now now) override {
    router_.on_message(from, std::move(message), now);
  }
  void on_disconnect(Peer peer, Now now) override { router_.on_disconnect(peer, now); }
  Uptime on_turn(Now now) override {
    empty_inbox();
    const Uptime due = router_.on_turn(now);
    is_urgent_ = router_.is_urgent(now);
    if (const std::optional<NodeId> node = router_.last_awaited()) loop_->sleep_until_heard(*node);
    while (!timed_.empty() && timed_.begin()->first <= now.steady)
      timed_.extract(timed_.begin()).mapped()();
    return std::min(due, timed_.empty() ? never : timed_.begin()->first);
  }

  // A job that is not due by the time that the loop stops never runs.
  void run_at(Uptime when, std::function<void()> job) {
    loop_->post([this, when, job = std::move(job)] { timed_.emplace(when, job); });
  }

  // An analyst's large answers must not hold up batches on the same machine.
  bool on_live_path() const override { return is_urgent_ || lent_urgency_; }

  // Runs a job for another shard, at the priority that it would have had there.
  void help(std::function<void()> job, bool urgent) {
    lent_urgency_ = urgent;
    loop_->post(std::move(job));
  }

 private:
  bool empty_inbox() {
    const std::lock_guard lock(mutex_);
    const bool any = !inbox_.empty();
    for (Asker::Task& task : inbox_) router_.ask(std::move(task));
    inbox_.clear();
    return any;
  }

  std::unique_ptr<EventLoop> loop_;
  Router router_;
  std::multimap<Uptime, std::function<void()>> timed_;
  std::atomic<bool> is_urgent_ = false;
  std::atomic<bool> lent_urgency_ = false;
  std::mutex mutex_;
  std::vector<Asker::Task> inbox_;
};

ReaderLoops::ReaderLoops(std::function<void()> fetch) : fetch_(std::move(fetch)) {}

ReaderLoops::~ReaderLoops() { close(); }

Result<> ReaderLoops::start(const ClusterFile& cluster, std::size_t count) {
  Nodes collectors;
  for (const NodeEntry& collector : cluster.collectors) collectors.push_back(collector.id);
  share_count_ = collectors.empty() ? count : collectors.size();
  helper_ = std::make_unique<Shard>(TRY(EventLoop::create(cluster, {.role = Role::reader})));
  while (shards_.size() < count) {
    auto loop = TRY(EventLoop::create(cluster, {.role = Role::reader}));
    shards_.push_back(std::make_unique<Shard>(std::move(loop), collectors));
  }
  refresher_ = TRY(start_thread([this] { serve_refreshes(); }));
  return {};
}

void ReaderLoops::close() {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(closing_, true)) return;
  }
  changed_.notify_one();
  if (refresher_.joinable()) refresher_.join();
  for (const auto& shard : shards_) shard->loop().stop();
  if (helper_) helper_->loop().stop();
  // A read that fails may start another, in any shard.
  for (int quiet_rounds = 0; quiet_rounds < 2;) {
    bool any = false;
    for (const auto& shard : shards_) any = shard->abandon() || any;
    quiet_rounds = any ? 0 : quiet_rounds + 1;
  }
}

void ReaderLoops::dispatch(std::vector<Asker::Task> tasks) {
  std::vector<std::vector<Asker::Task>> shares(shards_.size());
  for (Asker::Task& task : tasks) {
    auto& share = shares[share_of(task.question.group, share_count_) % shares.size()];
    share.reserve(tasks.size() / shares.size() + 1);
    share.push_back(std::move(task));
  }
  for (std::size_t shard = 0; shard < shares.size(); ++shard) {
    if (!shares[shard].empty()) shards_[shard]->give(std::move(shares[shard]));
  }
}

void ReaderLoops::refresh(std::function<void()> done) {
  std::unique_lock lock(mutex_);
  if (closing_) {
    lock.unlock();
    return done();
  }
  refreshes_.push_back(std::move(done));
  changed_.notify_one();
}

// The fetch goes on, so the next read has its result.
void ReaderLoops::refresh_within(const ReadTerms& terms, std::function<void()> done) {
  const Uptime now = steady_now();
  if (terms.wait == 0ns || terms.deadline > now + freezeframe::timing::fixing_wait)
    return refresh(std::move(done));
  struct Once {
    std::function<void()> done;
    std::atomic<bool> called = false;
  };
  const auto once = std::make_shared<Once>();
  once->done = std::move(done);
  const auto first = [once] {
    if (!once->called.exchange(true)) std::exchange(once->done, nullptr)();
  };
  const Duration grace = std::clamp(terms.wait / 4, freezeframe::timing::refresh_grace_min,
                                    freezeframe::timing::refresh_grace_max);
  helper_->run_at(std::max(terms.deadline, now + grace), first);
  refresh(first);
}

void ReaderLoops::offload(std::function<void()> job) {
  helper_->help(std::move(job), std::ranges::any_of(shards_, &Shard::on_live_path));
}

void ReaderLoops::serve_refreshes() {
  for (;;) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return closing_ || !refreshes_.empty(); });
    if (refreshes_.empty()) return;
    const auto waiting = std::exchange(refreshes_, {});
    lock.unlock();
    fetch_();
    for (const auto& done : waiting) done();
  }
}

Error ReaderLoops::explain(Error error) const {
  for (const auto& shard : shards_) {
    if (error.code == ErrorCode::unavailable) error = shard->loop().explain(std::move(error));
  }
  return error;
}

}  // namespace freezeframe::reads

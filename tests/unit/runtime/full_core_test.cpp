// Live threads that fill a core between them.
#include <atomic>
#include <mutex>

#include "runtime/clock.h"
#include "runtime/lock_watch.h"
#include "runtime/scheduling.h"
#include "test_cluster.h"

namespace freezeframe::runtime {
namespace {

// It wants three quarters of the core, and its upkeep all of it.
class Glutton final : public Machine {
 public:
  Glutton(const ClusterFile& cluster, int cpu)
      : loop_(EventLoop::create(cluster, {.role = Role::writer}).value()) {
    CPU_SET(cpu, &core_);
    loop_->post([this] {
      loop_->workers().run(Lane::upkeep, [this] { keep_up(); }, {});
      sched_setaffinity(0, sizeof core_, &core_);
    });
    loop_->start(*this);
  }
  Glutton(const Glutton&) = delete;
  Glutton& operator=(const Glutton&) = delete;
  ~Glutton() override {
    ending_ = true;
    loop_->stop();
  }

  static constexpr Duration turn = 1ms;
  std::atomic<int> turns = 0;
  std::atomic<bool> upkeep_borrowed = false;
  std::atomic<int> ordinary_turns = 0;

 private:
  void keep_up() {
    sched_setaffinity(0, sizeof core_, &core_);
    while (!ending_) {
      if ((sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) == SCHED_RR) upkeep_borrowed = true;
      PriorityLoan::give_way();
    }
  }

  void on_message(Peer /*from*/, Message&& /*message*/, Now /*now*/) override {}
  void on_disconnect(Peer /*peer*/, Now /*now*/) override {}
  Uptime on_turn(Now now) override {
    while (steady_now() < now.steady + turn) continue;
    ++turns;
    if ((sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) != SCHED_RR) ++ordinary_turns;
    std::this_thread::sleep_for(turn / 3);
    return now.steady;
  }

  cpu_set_t core_{};
  std::atomic<bool> ending_ = false;
  std::unique_ptr<EventLoop> loop_;
};

// One that gave its priority up would wait behind the others at every message, and hold its group.
TEST(FullCore, LiveThreadsLeaveTimeForTheirWorkersAndKeepTheirPriority) {
  if (!LivePriority().held()) GTEST_SKIP() << "real-time priority is not granted here";
  const TestCluster cluster;
  const int cpu = sched_getcpu();
  const Glutton first(cluster.file, cpu);
  const Glutton second(cluster.file, cpu);
  EXPECT_TRUE(eventually([&] { return first.upkeep_borrowed && second.upkeep_borrowed; }));
  EXPECT_TRUE(eventually([&] {
    const int before = first.turns + second.turns;
    std::this_thread::sleep_for(1s);
    return (first.turns + second.turns - before) * Glutton::turn < 750ms;
  }));
  EXPECT_EQ(first.ordinary_turns + second.ordinary_turns, 0);
}

// The worker sleeps throughout, so it has no share of a core. The times are only arguments.
TEST(FullCore, AWorkerThatKeepsUpBorrowsNothingHoweverSmallItsShare) {
  if (!LivePriority().held()) GTEST_SKIP() << "real-time priority is not granted here";
  PriorityLoan loan(Lane::upkeep);
  std::atomic<pid_t> worker = 0;
  const std::jthread thread([&](const std::stop_token& stop) {
    loan.begin();
    worker = gettid();
    while (!stop.stop_requested()) std::this_thread::sleep_for(1ms);
  });
  ASSERT_TRUE(eventually([&] { return worker != 0; }));
  Uptime now = steady_now();
  const auto borrows_within = [&](Duration work) {
    bool borrowed = false;
    for (const Uptime end = now + work; now < end; now += 10ms) {
      loan.review(now, true);
      borrowed |= (sched_getscheduler(worker) & ~SCHED_RESET_ON_FORK) == SCHED_RR;
    }
    loan.review(now, false);
    return borrowed;
  };
  for (int block = 0; block < 20; ++block, now += 100ms) EXPECT_FALSE(borrows_within(900ms));

  // Two steps of one chore count together.
  EXPECT_FALSE(borrows_within(900ms));
  now += 1ms;
  EXPECT_TRUE(borrows_within(900ms));
}

// Ten nodes on a core cannot each have a quarter of it, and would take half from their live
// threads.
TEST(FullCore, TheUpkeepIsOwedNoMoreThanHalfOfWhatItsLiveThreadTakes) {
  if (!LivePriority().held()) GTEST_SKIP() << "real-time priority is not granted here";
  PriorityLoan loan(Lane::upkeep);
  std::atomic<pid_t> worker = 0;
  std::atomic<int> rounds_due = 0;
  const auto work_for = [](Duration span) {
    const auto cpu_time = [] {
      timespec time{};
      clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
      return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
    };
    for (const Duration end = cpu_time() + span; cpu_time() < end;) continue;
  };
  const std::jthread thread([&](const std::stop_token& stop) {
    loan.begin();
    worker = gettid();
    for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
      for (; rounds_due > 0; --rounds_due) work_for(4ms);
    }
  });
  ASSERT_TRUE(eventually([&] { return worker != 0; }));
  // In each 100 ms, the live thread has 4% of a core, and the upkeep as much.
  for (Uptime now = steady_now(), end = now + 3s; now < end; now += 100ms) {
    ++rounds_due;
    work_for(4ms);
    ASSERT_TRUE(eventually([&] { return rounds_due == 0; }));
    loan.review(now, true);
    ASSERT_NE(sched_getscheduler(worker) & ~SCHED_RESET_ON_FORK, SCHED_RR);
  }
}

// A job that sleeps gets as little of a core as one that live threads crowd out.
TEST(FullCore, AStarvedWorkerThatAFrontierMayWaitForBorrowsThePriority) {
  if (!LivePriority().held()) GTEST_SKIP() << "real-time priority is not granted here";
  const TestCluster cluster;
  std::atomic<pid_t> worker = 0;
  std::atomic<bool> may_end = false;
  const std::unique_ptr<Station> node = cluster.node(0);
  const auto job = [&] {
    worker = gettid();
    while (!may_end) std::this_thread::sleep_for(1ms);
  };
  const auto has_priority = [&] {
    return worker != 0 && (sched_getscheduler(worker) & ~SCHED_RESET_ON_FORK) == SCHED_RR;
  };
  node->loop->call([&] { node->loop->workers().run(Lane::query, job, {}); });
  EXPECT_TRUE(eventually(has_priority));
  may_end = true;
  EXPECT_TRUE(eventually([&] { return !has_priority(); }));
}

// A gateway's loop, and an ordinary thread that wants a core and has a lock.
class HeldLock : public testing::Test, public Machine {
 protected:
  void SetUp() override {
    if (!LivePriority().held()) GTEST_SKIP() << "real-time priority is not granted here";
    LockWatch::allowed = allows_loans;
    loop->start(*this);
    holder = std::jthread([this](const std::stop_token& stop) {
      std::unique_lock lock(mutex);
      holder_id = gettid();
      while (!stop.stop_requested() && !has_priority(0)) continue;
      borrowed = true;
      lock.unlock();
      while (!stop.stop_requested()) std::this_thread::sleep_for(1ms);
    });
    ASSERT_TRUE(eventually([&] { return holder_id != 0; }));
  }

  void TearDown() override {
    holder = {};
    loop->stop();
    LockWatch::allowed = false;
  }

  static bool has_priority(pid_t thread) {
    return (sched_getscheduler(thread) & ~SCHED_RESET_ON_FORK) == SCHED_RR;
  }

  void on_message(Peer /*from*/, Message&& /*message*/, Now /*now*/) override {}
  void on_disconnect(Peer /*peer*/, Now /*now*/) override {}
  Uptime on_turn(Now /*now*/) override { return never; }

  bool allows_loans = true;
  TestCluster cluster;
  std::unique_ptr<EventLoop> loop =
      EventLoop::create(cluster.file, {.role = Role::writer, .must_be_heard = true}).value();
  std::mutex mutex;
  std::atomic<pid_t> holder_id = 0;
  std::atomic<bool> borrowed = false;
  std::jthread holder;
};

TEST_F(HeldLock, ItsHolderBorrowsThePriorityOfAGatewayThatWaitsForIt) {
  loop->post([this] { const std::lock_guard lock(mutex); });
  EXPECT_TRUE(eventually([&] { return borrowed.load(); }));
  EXPECT_TRUE(eventually([&] { return !has_priority(holder_id); }));
}

struct HeldLockInAnotherProgram : HeldLock {
  HeldLockInAnotherProgram() { allows_loans = false; }
};

TEST_F(HeldLockInAnotherProgram, ItsThreadsAreLeftAlone) {
  loop->post([this] { const std::lock_guard lock(mutex); });
  std::this_thread::sleep_for(400ms);
  EXPECT_FALSE(borrowed);
}

TEST_F(HeldLock, AnIdleGatewayLendsNothing) {
  std::this_thread::sleep_for(200ms);
  EXPECT_FALSE(borrowed);
}

}  // namespace
}  // namespace freezeframe::runtime

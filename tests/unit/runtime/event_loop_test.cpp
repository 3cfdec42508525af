#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include "runtime/descriptor.h"
#include "runtime/scheduling.h"
#include "test_cluster.h"

namespace freezeframe::runtime {
namespace {

using testing::ElementsAre;

class EventLoopTest : public testing::Test {
 protected:
  TestCluster cluster;
  std::unique_ptr<Station> station = cluster.client();
  EventLoop& loop = *station->loop;
};

TEST_F(EventLoopTest, NoWakeUpIsLostAmongManyThreads) {
  int count = 0;
  {
    std::vector<std::jthread> threads(4);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (int i = 0; i < 2000; ++i) loop.call([&] { ++count; });
      });
    }
  }
  EXPECT_EQ(count, 8000);
}

TEST_F(EventLoopTest, TasksPostedBeforeStopAllRun) {
  int count = 0;
  for (int i = 0; i < 1000; ++i) loop.post([&] { ++count; });
  loop.stop();
  EXPECT_EQ(count, 1000);
}

TEST_F(EventLoopTest, TimersRingInOrderAndNeverEarly) {
  std::vector<int> rung;
  loop.call([&] {
    const Uptime start = steady_now();
    for (const int step : {40, 1, 7, 0}) {
      loop.at(start + step * 250us, [&rung, start, step] {
        EXPECT_GE(steady_now(), start + step * 250us);
        rung.push_back(step);
      });
    }
  });
  ASSERT_TRUE(eventually([&] { return loop.call([&] { return rung.size() == 4; }); }));
  EXPECT_THAT(rung, ElementsAre(0, 1, 7, 40));
}

TEST_F(EventLoopTest, ASleepUntilANodeIsHeardEndsWithItsMessageATimerOrATask) {
  const auto node = cluster.node(0);
  ASSERT_TRUE(station->reaches(node_0, 1));
  const Descriptor always_ready(eventfd(1, 0));
  std::atomic<int> turns = 0;
  const auto sleep_after = [&](const std::function<void()>& action) {
    require(loop.call([&] {
      action();
      loop.sleep_until_heard(NodeId{0});
      return loop.watch(always_ready.get(), EventLoop::Interest::readable, [&] {
        loop.unwatch(always_ready.get());
        ++turns;
      });
    }));
  };
  sleep_after([&] { loop.network().send(node_0, ping(2)); });
  EXPECT_TRUE(eventually([&] { return turns == 1; }));
  sleep_after([&] { loop.at(steady_now() + 1ms, [] {}); });
  EXPECT_TRUE(eventually([&] { return turns == 2; }));
  sleep_after([] {});
  EXPECT_TRUE(eventually([&] { return loop.call([&] { return turns == 3; }); }));
  loop.stop();
}

// A loop that has been held up, as at its start, must read all its input, and so ends a sleep
// early. One that never slept would read at once every time.
TEST_F(EventLoopTest, NoInputEndsASleepUntilANodeIsHeardThatWasNeverAsked) {
  const Descriptor always_ready(eventfd(1, 0));
  const auto sleeps_through_input = [&] {
    std::promise<Uptime> read_at;
    std::future<Uptime> read = read_at.get_future();
    const Uptime due = loop.call([&] {
      const Uptime soon = steady_now() + 20ms;
      loop.sleep_until_heard(NodeId{77});
      loop.at(soon, [] {});
      require(loop.watch(always_ready.get(), EventLoop::Interest::readable, [&] {
        loop.unwatch(always_ready.get());
        read_at.set_value(steady_now());
      }));
      return soon;
    });
    const bool slept = read.get() >= due;
    loop.call([] {});  // The handler has let go of the promise.
    return slept;
  };
  int in_a_row = 0;
  EXPECT_TRUE(eventually([&] {
    in_a_row = sleeps_through_input() ? in_a_row + 1 : 0;
    return in_a_row == 3;
  }));
  loop.stop();
}

TEST_F(EventLoopTest, ACrowdsRequestsAllArriveInOrderAmongOtherMessages) {
  const auto node = cluster.node(0);
  ASSERT_TRUE(station->reaches(node_0, 0));
  constexpr std::uint32_t count = 500;
  for (std::uint32_t label = 1; label <= count; ++label) {
    const Message request{GroupId{label},
                          ReadMessage(Read{.query = PictureQuery{}, .alone = true})};
    station->send(node_0, label % 100 == 50 ? cargo(label, 1 << 20) : request);
  }
  ASSERT_TRUE(eventually([&] { return station->has(count); }));
  std::uint32_t last = 0;
  for (const Station::Arrival& echo : station->arrivals()) {
    if (echo.message.group == GroupId{0}) continue;
    EXPECT_EQ(raw(echo.message.group), ++last);
  }
}

TEST_F(EventLoopTest, AWatchMayEndItself) {
  const Descriptor event(eventfd(1, 0));
  std::atomic<int> calls = 0;
  require(loop.call([&] {
    return loop.watch(event.get(), EventLoop::Interest::readable, [&] {
      loop.unwatch(event.get());
      ++calls;
    });
  }));
  ASSERT_TRUE(eventually([&] { return calls > 0; }));
  loop.stop();
  EXPECT_EQ(calls, 1);
}

TEST_F(EventLoopTest, ALaneKeepsItsOrderWhileAnotherIsBlocked) {
  std::promise<void> release;
  std::vector<int> done;
  loop.call([&] {
    loop.workers().run(
        Lane::upkeep, [&] { release.get_future().wait(); }, [] {});
    for (int i = 0; i < 3; ++i) {
      loop.workers().run(
          Lane::log, [] {}, [&done, i] { done.push_back(i); });
    }
  });
  EXPECT_TRUE(eventually([&] { return loop.call([&] { return done.size() == 3; }); }));
  release.set_value();
  loop.stop();
  EXPECT_THAT(done, ElementsAre(0, 1, 2));
}

TEST_F(EventLoopTest, AnInlineJobRunsOnTheLoopButNotInsideTheCall) {
  const Station quick(cluster.file, {.disk_in_memory = true});
  std::thread::id ran_on;
  const std::thread::id loop_thread = quick.loop->call([&] {
    quick.loop->workers().run(
        Lane::log, [&] { ran_on = std::this_thread::get_id(); }, [] {});
    EXPECT_EQ(ran_on, std::thread::id());
    return std::this_thread::get_id();
  });
  EXPECT_TRUE(eventually([&] { return quick.loop->call([&] { return ran_on == loop_thread; }); }));
}

bool runs_inline(EventLoop& loop, Duration job_time) {
  std::promise<bool> answer;
  std::thread::id ran_on;
  const auto job = [&] {
    std::this_thread::sleep_for(job_time);
    ran_on = std::this_thread::get_id();
  };
  const auto done = [&] { answer.set_value(ran_on == std::this_thread::get_id()); };
  loop.call([&] { loop.workers().run(Lane::log, job, done); });
  const bool was_inline = answer.get_future().get();
  loop.call([] {});  // Until `done` has returned, it is still using `answer`.
  return was_inline;
}

TEST_F(EventLoopTest, ASlowDiskMovesTheLogLaneToAThreadAndAQuickOneBack) {
  EXPECT_TRUE(runs_inline(loop, 50ms));
  EXPECT_FALSE(runs_inline(loop, 0ms));
  EXPECT_TRUE(eventually([&] { return runs_inline(loop, 0ms); }));
}

TEST_F(EventLoopTest, SoDoesADiskInMemoryThatIsAlwaysSlow) {
  const Station slow(cluster.file, {.disk_in_memory = true});
  for (int job = 0; job < 8; ++job) runs_inline(*slow.loop, 12ms);
  EXPECT_FALSE(runs_inline(*slow.loop, 0ms));
}

TEST(Scheduling, AThreadThatNeverSleepsLosesItsPriorityUntilItDoes) {
  LivePriority priority;
  if (!priority.held()) GTEST_SKIP() << "real-time priority is not granted here";
  for (const Uptime deadline = steady_now() + 60s; priority.held() && steady_now() < deadline;) {
    priority.review(steady_now());
  }
  EXPECT_FALSE(priority.held());
  EXPECT_TRUE(eventually([&] {
    priority.review(steady_now());
    return priority.held();
  }));
}

// Whether or not it has had to wait for a core so far.
TEST(Scheduling, AThreadThatMustBeHeardKeepsItsPriorityHoweverBusy) {
  LivePriority priority({}, true);
  if (!priority.held()) GTEST_SKIP() << "real-time priority is not granted here";
  for (const Uptime end = steady_now() + 500ms; priority.held() && steady_now() < end;) {
    priority.review(steady_now());
  }
  EXPECT_TRUE(priority.held());
}

}  // namespace
}  // namespace freezeframe::runtime

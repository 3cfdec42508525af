// A process at its limit of tasks refuses work, or does it more slowly, and goes on.
#include "runtime/threads.h"

#include <gmock/gmock.h>
#include <pthread.h>

#include "runtime/worker_threads.h"
#include "unit/runtime/test_cluster.h"

namespace freezeframe::runtime::threads_test {
namespace {

// No thread can start while this lives, since none has room for its stack.
class NoMoreThreads {
 public:
  NoMoreThreads() {
    pthread_getattr_default_np(&usual_);
    pthread_attr_t vast;
    pthread_attr_init(&vast);
    pthread_attr_setstacksize(&vast, std::size_t{1} << 60);
    pthread_setattr_default_np(&vast);
    pthread_attr_destroy(&vast);
  }
  NoMoreThreads(const NoMoreThreads&) = delete;
  NoMoreThreads& operator=(const NoMoreThreads&) = delete;
  ~NoMoreThreads() {
    pthread_setattr_default_np(&usual_);
    pthread_attr_destroy(&usual_);
  }

 private:
  pthread_attr_t usual_{};
};

TEST(AtTheLimitOfTasks, ALoopIsRefused) {
  const NoMoreThreads limit;
  const auto loop = EventLoop::create({});
  ASSERT_FALSE(loop);
  EXPECT_EQ(loop.error().code, ErrorCode::unavailable);
  EXPECT_THAT(loop.error().message, testing::HasSubstr("cannot start a thread"));
}

TEST(AtTheLimitOfTasks, BackgroundWorkIsDoneAtOnce) {
  const NoMoreThreads limit;
  auto sum =
      in_background([](std::unique_ptr<int> one) { return *one + 1; }, std::make_unique<int>(1));
  EXPECT_EQ(sum.wait_for(0s), std::future_status::ready);
  EXPECT_EQ(sum.get(), 2);
}

TEST(AtTheLimitOfTasks, ALoopRunsItsOwnJobsInOrderAndThoseOfTheTierWait) {
  const Station station({}, {});
  std::vector<int> done;
  const auto add = [&](Lane lane, int number) {
    station.loop->call([&] {
      Workers& workers = station.loop->workers();
      workers.run(
          lane, [&workers] { workers.share(4, [](std::size_t) {}); },
          [&, number] { done.push_back(number); });
    });
  };
  const auto has_done = [&](const std::vector<int>& numbers) {
    return eventually([&] { return station.loop->call([&] { return done == numbers; }); });
  };
  {
    const NoMoreThreads limit;
    add(Lane::tier_scan, 0);
    for (const int number : {1, 2, 3}) add(Lane::scan, number);
    EXPECT_TRUE(has_done({1, 2, 3}));
  }
  EXPECT_TRUE(has_done({1, 2, 3, 0}));
}

}  // namespace
}  // namespace freezeframe::runtime::threads_test

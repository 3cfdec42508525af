#include "client/scan_threads.h"

#include <sched.h>

#include <absl/cleanup/cleanup.h>

#include "runtime/scheduling.h"
#include "runtime/threads.h"

namespace freezeframe::reads {
namespace {

// One connection's thread can feed no more.
constexpr std::size_t threads_max = 8;

// Fewer are decoded in the time that a thread takes to start.
constexpr std::size_t records_for_a_thread_min = 1 << 14;

std::size_t usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : threads_max;
}

// Rings when a page has come, or a window is ready. It may outlive the scan's caller.
class Bell {
 public:
  void ring() {
    const std::lock_guard lock(mutex_);
    has_rung_ = true;
    changed_.notify_one();
  }

  void wait() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return std::exchange(has_rung_, false); });
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  bool has_rung_ = false;
};

class WindowLine {
 public:
  explicit WindowLine(const std::function<std::unique_ptr<WindowWork>()>& make) : make_(make) {}

  const std::shared_ptr<Bell>& bell() const { return bell_; }
  std::size_t size() const { return busy_.size(); }
  bool has_one_ready() const { return !busy_.empty() && busy_.front().is_ready; }

  void start(ScanWindow window) {
    if (idle_.empty()) idle_.push_back(make_());
    Job& job = busy_.emplace_back();
    job.work = std::move(idle_.back());
    idle_.pop_back();
    // The caller would only wait for the last one.
    if (window.likely_records < records_for_a_thread_min || (window.is_last && size() == 1)) {
      job.outcome = std::async(std::launch::deferred, &WindowWork::prepare, job.work.get(), window);
      job.is_ready = true;
      return;
    }
    job.outcome = in_background(
        [this, &job, window = std::move(window), caller = std::this_thread::get_id()] {
          const absl::Cleanup tell = [&] {
            job.is_ready = true;
            bell_->ring();
          };
          if (std::this_thread::get_id() != caller) runtime::yield_to_live_path(0);
          return job.work->prepare(window);
        });
  }

  Result<> deliver() {
    TRY(busy_.front().outcome.get());
    TRY(busy_.front().work->deliver());
    idle_.push_back(std::move(busy_.front().work));
    busy_.pop_front();
    return {};
  }

 private:
  struct Job {
    std::unique_ptr<WindowWork> work;
    std::atomic<bool> is_ready = false;
    std::future<Result<>> outcome;  // Last, since it waits for its thread when it is destroyed.
  };

  const std::function<std::unique_ptr<WindowWork>()>& make_;
  const std::shared_ptr<Bell> bell_ = std::make_shared<Bell>();
  std::vector<std::unique_ptr<WindowWork>> idle_;
  std::deque<Job> busy_;
};

class PagesWork final : public WindowWork {
 public:
  explicit PagesWork(const std::function<Result<>(const RecordPage&)>& each) : each_(each) {}

  Result<> prepare(const ScanWindow& window) override {
    pages_ = TRY(decoder_.pages_of(window));
    return {};
  }

  Result<> deliver() override {
    for (const RecordPage& page : pages_) TRY(each_(page));
    return {};
  }

 private:
  const std::function<Result<>(const RecordPage&)>& each_;
  WindowDecoder decoder_;
  std::span<const RecordPage> pages_;
};

}  // namespace

std::unique_ptr<WindowWork> work_for_pages(const std::function<Result<>(const RecordPage&)>& each) {
  return std::make_unique<PagesWork>(each);
}

Result<> work_through(const DatasetReads& reads, Scan& scan, Instant at,
                      const std::function<std::unique_ptr<WindowWork>()>& make) {
  const std::size_t threads = std::min(usable_cores(), threads_max);
  WindowLine line(make);
  std::size_t wanted = 2;
  for (Scan::Step step = Scan::Step::page; step != Scan::Step::done || line.size() > 0;) {
    const std::size_t allowed = std::max<std::size_t>(threads / scan.scans_running(), 1) + 1;
    if (step != Scan::Step::done && line.size() < std::min(wanted, allowed)) {
      ScanWindow window;
      Result<Scan::Step> next = scan.next(window, [bell = line.bell()] { bell->ring(); });
      if (!next) return fail(reads.explain(std::move(next.error()), at));
      step = *next;
      if (step == Scan::Step::page) line.start(std::move(window));
      if (step != Scan::Step::waiting) continue;
    }
    if (line.has_one_ready()) {
      TRY(line.deliver());
    } else if (line.size() >= wanted && wanted < allowed) {
      ++wanted;
    } else {
      line.bell()->wait();
    }
  }
  return {};
}

}  // namespace freezeframe::reads

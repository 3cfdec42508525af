// A batch that has been checked, and is read where it lies. All that a replica does with a batch
// goes through this, whatever its traffic was like.
#pragma once

#include "wire/batch.h"
#include "wire/sheet.h"

namespace freezeframe {

// It never changes and keeps its bytes alive, so any thread may use it.
class BatchView {
 public:
  using Sensors = std::optional<std::vector<SensorId>>;  // Sorted; or nothing, for all.

  // Safe on any bytes. Fails if the batch misstates the span of its stamps. Does not look at the
  // checksum. A body with a table, as 0.6.0 wrote them, is converted. If these very bytes have
  // `passed` before, their streaks are not checked again.
  static Result<std::shared_ptr<const BatchView>> of(const Batch& batch, bool passed = false);

  // The same for a body alone, which gets a batch of no stream.
  static Result<BatchView> of_body(const SharedBytes& body) { return parse({.body = body}, false); }

  const Batch& batch() const { return batch_; }  // As it came.
  std::span<const Sheet> sheets() const { return sheets_; }
  std::size_t saved() const { return saved_; }

  // All but the saved records.
  const BatchContent& rest() const& { return rest_; }
  BatchContent rest() && { return std::move(rest_); }

  template <class Visit>
  void for_each_streak(const Sensors& sensors, Visit visit) const {
    for (const Sheet& sheet : sheets_) {
      if (!sensors) {
        sheet.for_each([&](const Streak& streak, std::size_t) { visit(streak); });
        continue;
      }
      std::span<const SensorId> left = *sensors;
      for (std::size_t i = 0; (i = next_selected(sheet, i, left)) < sheet.size(); ++i)
        visit(sheet[i]);
    }
  }

  // The saved record with that key.
  std::optional<Record> find(const Key& key) const;

  // Replaces `records`, reusing its memory. They are in order of sheet and sensor.
  void get_saved(Records& records, const Sensors& sensors = {}) const;
  void get_content(BatchContent& content) const;

 private:
  static Result<BatchView> parse(const Batch& batch, bool passed);

  // The first streak from `i` on of one of the sensors. It drops those that it passes.
  static std::size_t next_selected(const Sheet& sheet, std::size_t i,
                                   std::span<const SensorId>& sensors);

  Batch batch_;
  SharedBytes converted_;
  std::vector<Sheet> sheets_;
  std::size_t saved_ = 0;
  BatchContent rest_;
};

}  // namespace freezeframe

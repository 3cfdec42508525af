// The last whole picture of many slow sensors. Most of its rows are also those of the next, so that
// one needs only the records stamped since. A stable instant never changes (P3), so the result is
// the same bytes as if it had been read whole.
#pragma once

#include "reader/frames.h"
#include "reader/placement.h"

namespace freezeframe::reads {

// Any thread may call it.
class LastPicture {
 public:
  struct Kept {
    Instant at;
    Bytes asked;    // From `form_of` its query,
    Bytes planned;  // and its parts.
    std::shared_ptr<const Records> records;
  };
  using KeptPtr = std::shared_ptr<const Kept>;

  // These are equal for two reads of the same sensors and channels, at any instants.
  static Bytes form_of(const PictureQuery& query, const ReadTerms& terms);
  static Bytes form_of(const Parts& parts);

  // A smaller picture, or one whose rows are mostly younger, is quicker to read whole. The
  // simulator lowers these, before any read.
  std::size_t rows_min = 4096;
  Duration age_min = 50ms;

  bool is_worth_keeping(const Records& records, Instant at) const;

  // Unless it has a later one of the same form.
  void keep(Kept picture);
  void forget();

  // Null unless most of its rows are likely to stand at the query's instant.
  KeptPtr base_for(const PictureQuery& query, const ReadTerms& terms);

  // Copies it now, so that the next picture need not wait for that.
  void copy_ahead(Frames& frames);

  // The picture at `at`, given each group's latest records since `base`.
  std::shared_ptr<const Records> update(const Kept& base, Instant at,
                                        std::span<const Records> changes, Frames& frames);

 private:
  std::mutex mutex_;
  KeptPtr kept_;
  KeptPtr copied_;
  std::shared_ptr<Records> copy_;
};

}  // namespace freezeframe::reads

// A bucket or a shared folder, as deterministic code sees it.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include <optional>
#include "base/bytes.h"
#include "base/fail.h"
#include "freezeframe/time.h"

namespace freezeframe {

// Calls block, so they belong in jobs. Any thread may make them. An object appears whole or not at
// all, and is durable once the call returns. A call that fails may have taken effect all the same.
//
//   not_found     the store answered, and has no such object
//   no_space      it is full
//   denied        it refuses the credential
//   unavailable   anything else
class ObjectStore {
 public:
  struct Range {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;  // Not zero.
  };

  // By the store's own clock.
  struct Dates {
    Instant written;
    Instant now;
  };

  virtual ~ObjectStore() = default;

  // It gives less than the range only at the end of the object.
  virtual Result<Bytes> get(const std::string& key, std::optional<Range> range) = 0;
  // Gives false, and changes nothing, if there is such an object already.
  virtual Result<bool> create(const std::string& key, ByteSpan bytes) = 0;
  virtual Result<> replace(const std::string& key, ByteSpan bytes) = 0;
  // It succeeds if there is no such object.
  virtual Result<> remove(const std::string& key) = 0;
  // The least `count` keys past `after` that begin with `folder`, which is empty or ends in '/'.
  virtual Result<std::vector<std::string>> list(const std::string& folder, const std::string& after,
                                                std::size_t count) = 0;
  virtual Result<Dates> dates_of(const std::string& /*key*/) {
    return fail(ErrorCode::unavailable, "it gives no dates");
  }
};

// It does not block. If the URL is of no use, every call to the store says why.
using OpenStore = std::function<std::shared_ptr<ObjectStore>(const std::string& url)>;

// `file:///PATH`, or `s3://BUCKET/PREFIX`.
struct StoreUrl {
  std::string bucket;  // Empty for a folder.
  std::string path;    // With no '/' at its end; and none at its start, in a bucket.

  static Result<StoreUrl> parse(std::string_view text);
  std::string text() const;
};

}  // namespace freezeframe

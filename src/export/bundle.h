// A fault report's evidence: a folder that anyone can check, with or without the cluster.
#pragma once

#include "export/bundle_claims.h"
#include "export/bundle_format.h"
#include "export/signature.h"

namespace freezeframe::bundle {

// Fails with `unsafe` unless there is nothing at that path, or an empty folder.
Result<> check_free(const std::filesystem::path& folder);

// As far as the store knows by now.
Result<std::vector<std::string>> sensors_in_doubt(Reader& reader, const Head& head);

// The bundle is made beside `folder`, and takes its name only when it is whole. `head` needs only
// the cluster, the span, the options and the line frequency. `key` may be null.
Result<Written> write(Reader& reader, Head head, EVP_PKEY* key,
                      const std::filesystem::path& folder);

struct Verified {
  Head head;
  Sums sums;
};

// Fails with `mismatch`, naming the files, if any is changed, missing or added; or if `signer` is
// given and did not sign it.
Result<Verified> verify_files(const std::filesystem::path& folder, const EVP_PKEY* signer);

// Reads it again, and fails with `mismatch` unless the store gives every file. Gives the number of
// its gaps that the store may have forgotten.
Result<std::uint64_t> verify_against(Reader& reader, Duration wait,
                                     const std::filesystem::path& folder, const Verified& bundle,
                                     const MayHaveForgotten& may_have_forgotten);

}  // namespace freezeframe::bundle

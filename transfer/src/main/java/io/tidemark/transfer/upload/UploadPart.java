package io.tidemark.transfer.upload;

import io.tidemark.api.publish.PublishRequest;
import io.tidemark.client.http.Call;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One of the commands that upload a build together.
 *
 * @param number from 1
 */
public record UploadPart(int number, int count) {
  public static final UploadPart WHOLE = new UploadPart(1, 1);

  public UploadPart {
    if (number < 1 || number > count || count > PublishRequest.MAX_PARTS) {
      throw new IllegalArgumentException(
          "a part is I/N, where I is 1 to N, and N at most " + PublishRequest.MAX_PARTS);
    }
  }

  /** Reads such as {@code 2/8}. */
  public static UploadPart parse(String text) {
    Matcher numbers = Pattern.compile("(\\d{1,9})/(\\d{1,9})").matcher(text);
    return numbers.matches()
        ? new UploadPart(Integer.parseInt(numbers.group(1)), Integer.parseInt(numbers.group(2)))
        : new UploadPart(0, 0);
  }

  public boolean isWhole() {
    return count == 1;
  }

  /** Says whose a call is. */
  Call on(Call call) {
    return isWhole() ? call : call.query("uploader", number - 1).query("parts", count);
  }
}
